//! AES-256 from `aws-lc-rs`, in the modes GCM and CTR.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use serde::{Deserialize, Serialize};

const SALT_LENGTH: usize = 32;
const BLOCK_LENGTH: u64 = 16;

/// A secret AES-256 key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DataKey(pub [u8; Self::LENGTH]);

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DataKey(..)")
    }
}

fn generate_random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random generator");
    bytes
}

impl DataKey {
    /// The length in bytes.
    pub const LENGTH: usize = 32;

    /// Returns a new key from the system's generator, never from a runtime's seeded one.
    pub fn generate() -> Self {
        Self(generate_random_bytes())
    }

    /// Returns the ciphertext of `message`, its GCM tag and a random salt. The tag also covers
    /// `associated_data`.
    pub fn seal_message(&self, mut message: Vec<u8>, associated_data: &[u8]) -> Vec<u8> {
        let salt = generate_random_bytes();
        let (key, nonce) = self.derive_message_key(&salt);
        message.reserve_exact(AES_256_GCM.tag_len() + SALT_LENGTH);
        key.seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut message)
            .expect("the message is below 64 GiB");
        message.extend(salt);
        message
    }

    /// Reverses [`Self::seal_message`]. Returns `None` if the key or any byte differs.
    pub fn open_message(&self, sealed: &[u8], associated_data: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, salt) = sealed.split_last_chunk()?;
        let ((key, nonce), mut message) = (self.derive_message_key(salt), ciphertext.to_vec());
        let length = key.open_in_place(nonce, Aad::from(associated_data), &mut message).ok()?.len();
        message.truncate(length);
        Some(message)
    }

    /// Each message has a key of its own, since random nonces would limit a key to 2^32 messages.
    fn derive_message_key(&self, salt: &[u8; SALT_LENGTH]) -> (LessSafeKey, Nonce) {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let key = secret.expand(&[b"coldtier message"], &AES_256_GCM).expect("32 bytes fit HKDF");
        (LessSafeKey::new(UnboundKey::from(key)), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

/// AES-256-CTR, whose counter is the offset divided by 16. It keeps lengths and offsets, and
/// authenticates nothing. A key may only ever encrypt one sequence of bytes.
pub struct StreamCipher(EncryptingKey);

impl StreamCipher {
    /// Expands `key`.
    pub fn new(key: &DataKey) -> Self {
        let key = UnboundCipherKey::new(&AES_256, &key.0).and_then(EncryptingKey::ctr);
        Self(key.expect("the key has 32 bytes"))
    }

    /// Encrypts or decrypts `bytes`, which are at `offset` of their sequence.
    pub fn apply_keystream(&self, offset: u64, bytes: &mut [u8]) {
        let skipped_length = (offset % BLOCK_LENGTH) as usize;
        let unaligned_length = (offset.next_multiple_of(BLOCK_LENGTH) - offset) as usize;
        let (unaligned, aligned) = bytes.split_at_mut(unaligned_length.min(bytes.len()));
        if !unaligned.is_empty() {
            let mut keystream = [0; BLOCK_LENGTH as usize];
            self.encrypt_blocks(offset / BLOCK_LENGTH, &mut keystream);
            unaligned.iter_mut().zip(&keystream[skipped_length..]).for_each(|(a, b)| *a ^= b);
        }
        self.encrypt_blocks(offset.div_ceil(BLOCK_LENGTH), aligned);
    }

    fn encrypt_blocks(&self, block_index: u64, bytes: &mut [u8]) {
        let counter = EncryptionContext::Iv128(u128::from(block_index).to_be_bytes().into());
        self.0.less_safe_encrypt(bytes, counter).expect("CTR accepts any length");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keystream_is_aes_of_the_block_index() {
        // AES-256 of the blocks 0 and 1 under the zero key.
        let expected =
            [0xdc95c078a2408989ad48a21492842087_u128, 0x530f8afbc74536b9a963b4f1c4cb738b];
        let mut bytes = [0; 32];
        StreamCipher::new(&DataKey([0; 32])).apply_keystream(0, &mut bytes);
        assert_eq!(bytes, expected.map(u128::to_be_bytes).as_flattened());
    }

    #[test]
    fn any_range_decrypts_by_itself() {
        let cipher = StreamCipher::new(&DataKey::generate());
        // At the second offset, the low 32 bits of the counter wrap around.
        for base_offset in [0, (1 << 36) - 32] {
            let plaintext = Vec::from_iter(0..80);
            let mut ciphertext = plaintext.clone();
            cipher.apply_keystream(base_offset, &mut ciphertext);
            assert_ne!(ciphertext, plaintext);
            for (start, end) in (0..80).flat_map(|start| (start..=80).map(move |end| (start, end)))
            {
                let mut bytes = ciphertext[start..end].to_vec();
                cipher.apply_keystream(base_offset + start as u64, &mut bytes);
                assert_eq!(bytes, plaintext[start..end]);
            }
        }
    }

    #[test]
    fn sealed_message_detects_any_change() {
        let key = DataKey::generate();
        let sealed = key.seal_message(b"message".into(), b"context");
        assert_eq!(key.open_message(&sealed, b"context").unwrap(), b"message");
        assert_ne!(sealed[..7], key.seal_message(b"message".into(), b"context")[..7]);
        assert!(key.open_message(&sealed, b"other").is_none());
        assert!(DataKey::generate().open_message(&sealed, b"context").is_none());
        for index in 0..sealed.len() {
            let mut changed = sealed.clone();
            changed[index] ^= 1;
            assert!(key.open_message(&changed, b"context").is_none());
            assert!(key.open_message(&sealed[..index], b"context").is_none());
        }
    }
}
