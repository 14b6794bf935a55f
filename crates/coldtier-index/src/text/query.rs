//! The operands of full-text filters and scores.

use serde::{Deserialize, Serialize};

/// The operand of a full-text filter or score.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TextQuery {
    /// The text or tokens.
    pub input: TextInput,
    /// Matches every token that starts with the last one.
    pub last_as_prefix: bool,
}

/// Query text in one of its two forms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TextInput {
    /// Text for the attribute's tokenizer.
    Text(String),
    /// Tokens that the client has split.
    Tokens(Vec<String>),
}

impl TextInput {
    /// Returns the strings to tokenize.
    pub fn get_texts(&self) -> &[String] {
        match self {
            Self::Text(text) => std::slice::from_ref(text),
            Self::Tokens(tokens) => tokens,
        }
    }
}
