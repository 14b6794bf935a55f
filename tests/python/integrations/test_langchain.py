"""`langchain-turbopuffer`, with only the base URL of its SDK changed."""

from typing import Any

import pytest
from langchain_core.embeddings import DeterministicFakeEmbedding
from langchain_tests.integration_tests import VectorStoreIntegrationTests
from langchain_turbopuffer import TurbopufferVectorStore
from turbopuffer.lib.namespace import Namespace


class TestConformance(VectorStoreIntegrationTests):
    """LangChain's own suite for vector stores."""

    @pytest.fixture
    def vectorstore(self, namespace: Namespace) -> TurbopufferVectorStore:
        store = TurbopufferVectorStore(embedding=self.get_embeddings(), namespace=namespace)
        # The suite queries an empty store, and a namespace exists only after its first write.
        store.delete(store.add_texts(["placeholder"]))
        return store


@pytest.mark.parametrize("distance_metric", ["cosine_distance", "euclidean_squared"])
def test_retriever_applies_filters_and_scores(namespace: Namespace, distance_metric: Any) -> None:
    store = TurbopufferVectorStore.from_texts(
        ["open file", "close file", "close socket"],
        DeterministicFakeEmbedding(size=16),
        metadatas=[{"path": "src/file.py"}, {"path": "src/file.py"}, {"path": "src/socket.py"}],
        namespace=namespace,
        distance_metric=distance_metric,
    )
    [(document, distance)] = store.similarity_search_with_score("close file", k=1)
    assert (document.page_content, document.metadata) == ("close file", {"path": "src/file.py"})
    assert distance == pytest.approx(0, abs=1e-5)

    retriever = store.as_retriever(search_kwargs={"filters": ("path", "Glob", "*/socket.py")})
    assert [result.page_content for result in retriever.invoke("close file")] == ["close socket"]

    store.delete()
    assert not namespace.exists()
