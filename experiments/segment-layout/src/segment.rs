//! Measures the build time, the section sizes and the cached reads of one segment.

use std::hint::black_box;
use std::io::{BufWriter, Read, Seek};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use coldtier_index::model::{self, ElementType, Id, Schema};
use coldtier_index::plan::{DataLocation, EmptyCache, Plan, Reader, SegmentName};
use coldtier_index::segment::{FormatVersion, Segment, SegmentBuilder};
use coldtier_index::text::Tokenizer;

use crate::corpus::{Corpus, create_schema};
use crate::measure_nanoseconds;

const READ_COUNT: usize = 100_000;

pub fn measure_segment(corpus: &Corpus, element_type: ElementType, row_count: usize) -> Result<()> {
    let schema = Arc::new(create_schema(element_type));
    let segment = build_segment(corpus, &schema, element_type, row_count)?;
    let text_size: usize =
        corpus.select_chunks(row_count).map(|i| corpus.chunks[i].text.len()).sum();
    let raw_size =
        text_size + row_count * if element_type == ElementType::F16 { 1536 } else { 3072 };
    let stored_size = segment.get_data_length() as usize + segment.get_root_length();
    println!("text: {} B per row; root: {} B", text_size / row_count, segment.get_root_length());
    println!("stored: {stored_size} B, {:.3}x", stored_size as f64 / raw_size as f64);
    print_sections(&segment, &schema)?;
    measure_row_reads(&segment, &schema)?;
    measure_term_reads(&segment, &schema, corpus)
}

fn run_plan<T, F: Future<Output = model::Result<T>> + Send>(
    create_future: impl FnOnce(Reader) -> F,
) -> Result<T> {
    Ok(Plan::new(Arc::new(EmptyCache), create_future).run(|_, _| unreachable!("inline data")).0?)
}

fn build_segment(
    corpus: &Corpus,
    schema: &Arc<Schema>,
    element_type: ElementType,
    row_count: usize,
) -> Result<Segment> {
    let mut file = tempfile::tempfile()?;
    // Writing 5 resets the peak resident size to the current one.
    std::fs::write("/proc/self/clear_refs", "5")?;
    let baseline_kib = read_peak_memory_kib()?;
    let start = Instant::now();
    let mut builder =
        SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, Some(std::env::temp_dir()));
    for (id, index) in corpus.select_chunks(row_count).enumerate() {
        builder.add(&corpus.create_document(id, index, element_type))?;
    }
    let add_time = start.elapsed();
    let built = builder.finish(&mut BufWriter::with_capacity(1 << 20, &file))?;
    let total_time = start.elapsed();
    let rate = row_count as f64 / total_time.as_secs_f64();
    println!("build: {total_time:?} (add {add_time:?}), {rate:.0} rows/s");
    println!("peak memory of the build: {} MiB", (read_peak_memory_kib()? - baseline_kib) >> 10);

    let mut data = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut data)?;
    let location = DataLocation::Inline(data.into());
    let open_segment = || Segment::open(built.root.clone(), location.clone());
    println!("open: {:.0} ns", measure_nanoseconds(1, || Ok(open_segment().map(drop)?))?);
    Ok(open_segment()?)
}

fn read_peak_memory_kib() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mut words = status.split_whitespace().skip_while(|&word| word != "VmHWM:");
    Ok(words.nth(1).context("no VmHWM in the process status")?.parse()?)
}

/// Returns the bytes that a plan requests when nothing is cached.
fn count_uncached_bytes<F: Future<Output = model::Result<()>> + Send>(
    segment: &Segment,
    create_future: impl FnOnce(Reader, Segment) -> F,
) -> Result<u64> {
    let DataLocation::Inline(data) = segment.get_location() else { bail!("data is not inline") };
    let location = DataLocation::Object(SegmentName { generation: 0, nonce: 0 });
    let uncached = Segment::open(segment.encode_root(), location)?;
    let (result, rounds) =
        Plan::new(Arc::new(EmptyCache), |reader| create_future(reader, uncached))
            .run(|_, range| data.slice(range.start as usize..range.end as usize));
    result?;
    Ok(rounds.iter().flat_map(|round| round.values()).flatten().map(|r| r.end - r.start).sum())
}

fn print_sections(segment: &Segment, schema: &Schema) -> Result<()> {
    let divide = |size: u64| size as f64 / f64::from(segment.get_row_count());
    let rows_size = segment.get_prefetch_ranges()[1].end;
    println!("rows: {:.1} B per row", divide(rows_size));
    run_plan(|reader| async move {
        let mut fields = vec![("id", segment.open_id_field(&reader))];
        for name in ["path", "language", "start_line"] {
            fields.push((name, segment.open_value_field(&reader, name, &schema.attributes[name])?));
        }
        fields
            .push(("text", segment.open_text_field(&reader, "text", &schema.attributes["text"])?));
        let mut remaining_size = segment.get_data_length() - rows_size;
        for (name, field) in fields {
            let column_size = field.get_column().get_size();
            let (terms, column) = (divide(field.get_size() - column_size), divide(column_size));
            println!(
                "{name}: {} terms; blocks {terms:.1}, column {column:.1} B per row",
                field.get_term_count()
            );
            remaining_size -= field.get_size();
        }
        println!("vector index and row index: {:.1} B per row", divide(remaining_size));
        Ok(())
    })
}

/// Times `read` on batches of 10 random ordinals.
fn measure_read<F: Future<Output = model::Result<()>> + Send>(
    name: &str,
    segment: &Segment,
    read: impl Fn(Reader, [u32; 10]) -> F,
) -> Result<()> {
    let time = measure_nanoseconds(READ_COUNT, || {
        (0..READ_COUNT / 10).try_for_each(|_| {
            let ordinals = std::array::from_fn(|_| rand::random_range(0..segment.get_row_count()));
            run_plan(|reader| read(reader, ordinals))
        })
    })?;
    println!("{name}: {time:.0} ns");
    Ok(())
}

fn measure_row_reads(segment: &Segment, schema: &Schema) -> Result<()> {
    let [vector, path, text] = ["vector", "path", "text"].map(|name| schema.attributes[name].id);
    let byte_count = count_uncached_bytes(segment, |reader, segment| async move {
        let ordinals: Vec<_> = (0..10).map(|index| segment.get_row_count() / 10 * index).collect();
        segment.read_rows(&reader, &ordinals).await.map(drop)
    })?;
    println!("row blocks of 10 rows: {byte_count} B");
    measure_read("locate a vector", segment, |reader, ordinals| async move {
        let rows = segment.read_rows(&reader, &ordinals).await?;
        rows.iter()
            .try_for_each(|row| row.get_vector_bytes(vector).map(|bytes| _ = black_box(bytes)))
    })?;
    measure_read("read id, path and text", segment, |reader, ordinals| async move {
        for row in segment.read_rows(&reader, &ordinals).await? {
            black_box(row.decode_document(|id| id == path || id == text)?);
        }
        Ok(())
    })?;
    measure_read("read an id", segment, |reader, ordinals| async move {
        segment.read_ids(&reader, &ordinals).await.map(drop)
    })?;
    measure_read("find an id", segment, |reader, ordinals| async move {
        segment.find_ids(&reader, &ordinals.map(|id| Id::Uint(id.into()))).await.map(drop)
    })
}

fn measure_term_reads(segment: &Segment, schema: &Schema, corpus: &Corpus) -> Result<()> {
    let attribute = &schema.attributes["text"];
    let tokenizer = Tokenizer::new(attribute.full_text.as_ref().expect("text is full-text"));
    let mut queries = vec![Vec::new(); corpus.queries.len()];
    for (query, tokens) in corpus.queries.iter().zip(&mut queries) {
        tokenizer.for_each_token(&query.text, |token| tokens.push(token.to_owned()));
        tokens.sort();
        tokens.dedup();
    }
    let find_terms = |tokens| {
        run_plan(|reader| async move {
            segment.open_text_field(&reader, "text", attribute)?.find_terms::<String>(tokens).await
        })
    };
    let mut byte_count = 0;
    for tokens in &queries {
        byte_count += count_uncached_bytes(segment, |reader, segment| async move {
            segment.open_text_field(&reader, "text", attribute)?.find_terms(tokens).await.map(drop)
        })?;
    }
    println!("term blocks per query: {} B", byte_count / queries.len() as u64);
    let mut terms = Vec::new();
    let time = measure_nanoseconds(queries.iter().map(Vec::len).sum(), || {
        terms = queries.iter().map(|tokens| find_terms(tokens)).collect::<Result<_>>()?;
        Ok(())
    })?;
    println!("find a term: {time:.0} ns");
    let terms: Vec<_> = terms.into_iter().flatten().flatten().collect();
    let posting_count = terms.iter().map(|term| term.postings.get_document_count() as usize).sum();
    let time = measure_nanoseconds(posting_count, || {
        Ok(terms.iter().try_for_each(|term| term.postings.for_each_block(|b| _ = black_box(b)))?)
    })?;
    println!("decode a posting: {time:.2} ns; {} per query", posting_count / queries.len());
    Ok(())
}
