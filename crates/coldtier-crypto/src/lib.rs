//! The ciphers and key types of encrypted namespaces. See `journal/encryption.md`.
//!
//! | Key | Encrypts | Stored |
//! |---|---|---|
//! | [`TenantKey`] | A namespace's key | In a [`KeyService`] |
//! | A namespace's [`DataKey`] | The schema, roots and tail in its head, by [`DataKey::seal_message`] | In the head |
//! | An object's [`DataKey`] | One segment object, in the store and the disk cache, by a [`StreamCipher`] | In its root |
//! | A scratch file's [`DataKey`] | That file, by a [`StreamCipher`] | Nowhere |

mod cipher;
mod key_service;

pub use cipher::{DataKey, StreamCipher};
pub use key_service::{KeyError, KeyService, TenantKey};
