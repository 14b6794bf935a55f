//! Data model, segment format and query plans, without I/O.
