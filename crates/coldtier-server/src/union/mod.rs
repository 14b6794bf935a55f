//! Runs one query of several namespaces, or of a base and its overlay. See `journal/union-queries.md`.
//!
//! The node that has the request is the *coordinator*. It opens a *session* on the server of each
//! namespace, with a read that is routed like a query of that namespace and so has its consistency.
//! A session holds one snapshot, and runs the tasks of its units. The coordinator merges the units of
//! all sessions as it would those of one large namespace. If a session is lost, it starts over.
//!
//! | Module | Job |
//! |---|---|
//! | [`coordinator`] | opens the sessions, checks their schemas, and repeats a failed attempt |
//! | [`overlay`] | removes the rows that an overlay shadows from the session of its base |
//! | [`common_state`] | replaces the sessions of a base and its overlay until both were current at one time |
//! | [`dispatch`] | sends the tasks of a phase, in one message for each server |
//! | [`sessions`] | the server's side |

mod common_state;
mod coordinator;
mod dispatch;
mod overlay;
mod sessions;

pub(crate) use self::coordinator::{Coordinator, SessionRouter};
pub(crate) use self::sessions::Sessions;
