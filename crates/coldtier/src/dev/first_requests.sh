curl http://127.0.0.1:8080/v2/namespaces/demo -H 'Content-Type: application/json' -d '{
  "distance_metric": "cosine_distance",
  "schema": {"text": {"type": "string", "full_text_search": {"tokenizer": "code"}}},
  "upsert_rows": [
    {"id": 1, "vector": [0.9, 0.1], "path": "users.py", "text": "def get_user_name(account)"},
    {"id": 2, "vector": [0.1, 0.9], "path": "http.py", "text": "def parseHTTPResponse(body)"}
  ]}'

curl http://127.0.0.1:8080/v2/namespaces/demo/query -H 'Content-Type: application/json' -d '{
  "rank_by": ["text", "BM25", "user"], "top_k": 10, "include_attributes": ["path", "text"]}'
