# A fragment boundary inside a token hid its highlight

- **Found by** the independent test of keyword and filter results.
- **Symptom.** A row that matched `/search?page=2` had no fragment. Conversely, `vec` highlighted `vec![]`, which it did not match.
- **Cause.** Each fragment was tokenized by itself.
- **Fix.** The text is tokenized as for the index, and a match joins the fragments that it spans. Chunks that end at whitespace keep the work
  cancellable.
- **Rejected.** Cutting the match at the boundary: the fragment would not contain the token.
- **Cost.** None.
- **Test.** The API test `fragments_have_the_tokens_of_the_whole_text`.
