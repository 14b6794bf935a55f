# Recall was 0.79 for a minority with few effective dimensions

- **Found by** the independent test of recall.
- **Symptom.** 10,000 of 120,000 rows vary in 10 dimensions, and the queries are further such rows.
- **Cause.** Their residuals have cosines of up to 0.9 with a query, but the column's one temperature fitted the majority. The probe scanned 0.4% of the codes.
- **Fix.** [Cosine bounds](../cosine-bounds.md), which only the minority's clusters get.
- **Cost.** These queries read 1.0 MB instead of 0.3.
- **Test.** `cosine_bounds::minority_of_few_dimensions_is_found_without_reading_the_majority`.
