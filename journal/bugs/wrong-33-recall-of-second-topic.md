# Recall was 0.56 for a topic that cuts across many main topics

- **Found by** the independent test of recall.
- **Symptom.** Each of 60,000 rows has one of 1,500 main topics and one of 200 weaker ones. The query is a weaker topic.
- **Cause.** A few clusters form around each weaker topic and held nearly all of the modeled mass, but 40% of the neighbors are in the clusters of their main topics.
  No sample query was of this kind, since a residual query subtracts the mean of more rows than a main topic has.
- **Fix.** [Cosine bounds](../cosine-bounds.md). The residuals of different clusters match at a cosine of 0.7 or more, so every cluster has one.
- **Cost.** Such a column is scanned whole, mostly for queries like its rows too.
- **Test.** `cosine_bounds::recall_holds_for_a_topic_across_many_main_topics`.
