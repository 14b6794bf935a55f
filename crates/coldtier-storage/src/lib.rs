//! Object-store client, request scheduler and block cache.
