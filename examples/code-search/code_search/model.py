"""Embeds text with all-MiniLM-L6-v2, in its 23 MB quantized ONNX form."""

from concurrent.futures import ThreadPoolExecutor
from functools import cache

import numpy
import onnxruntime
from huggingface_hub import hf_hub_download, try_to_load_from_cache
from tokenizers import CompiledTokenizer, Tokenizer, Truncation

MODEL_NAME = "Xenova/all-MiniLM-L6-v2"
TOKEN_COUNT_MAX = 256


def get_model_file(name: str) -> str:
    """Returns the file's local path. Only the first call needs the network."""
    cached_path = try_to_load_from_cache(MODEL_NAME, name)
    return cached_path if isinstance(cached_path, str) else hf_hub_download(MODEL_NAME, name)


@cache
def load_model() -> tuple[CompiledTokenizer, onnxruntime.InferenceSession]:
    tokenizer = Tokenizer.from_file(get_model_file("tokenizer.json"))
    tokenizer.padding, tokenizer.truncation = None, Truncation(TOKEN_COUNT_MAX)
    onnxruntime.disable_telemetry_events()
    options = onnxruntime.SessionOptions()
    # One text for each thread needs no padding and no synchronization inside the model.
    options.intra_op_num_threads = 1
    model_path = get_model_file("onnx/model_quantized.onnx")
    return tokenizer.compile(), onnxruntime.InferenceSession(model_path, options)


def embed_texts(texts: list[str]) -> list[list[float]]:
    tokenizer, session = load_model()

    def embed_text(text: str) -> list[float]:
        token_ids = numpy.array([tokenizer.encode(text).ids], dtype=numpy.int64)
        inputs = {
            "input_ids": token_ids,
            "attention_mask": numpy.ones_like(token_ids),
            "token_type_ids": numpy.zeros_like(token_ids),
        }
        [token_vectors] = session.run(["last_hidden_state"], inputs)
        return token_vectors[0].mean(axis=0).tolist()

    with ThreadPoolExecutor() as executor:
        return list(executor.map(embed_text, texts))
