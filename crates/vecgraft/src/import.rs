//! `vecgraft import`: one `HSET` for each row of a matrix file.

use anyhow::{Context, Result, bail, ensure};
use std::path::PathBuf;
use vecgraft_bench::dataset::Metric;
use vecgraft_bench::dataset::files::MatrixFile;
use vecgraft_bench::{LoadOptions, write_rows};
use vecgraft_client::resp::{Reply, encode_command};
use vecgraft_client::{Connection, ConnectionOptions};
use vecgraft_model::CommandError;

#[derive(Debug, clap::Args)]
pub struct ImportOptions {
    /// A .fbin file, or a .npy array of float16, float32 or float64 with one vector in each row
    file: PathBuf,
    #[command(flatten)]
    connection: ConnectionOptions,
    /// Each key is this prefix followed by a number
    #[arg(long, env = "VECGRAFT_PREFIX", default_value = "doc:")]
    prefix: String,
    /// Number in the key of the first row. Only with this flag are stored vectors replaced [default: 0]
    #[arg(long, env = "VECGRAFT_FIRST_ID")]
    first_id: Option<u64>,
    /// Hash field that receives the vector, as FLOAT32
    #[arg(long, env = "VECGRAFT_FIELD", default_value = "v")]
    field: String,
    /// Creates an index of this name over the prefix and field, or checks that the existing one covers them
    #[arg(long, env = "VECGRAFT_INDEX")]
    index: Option<String>,
    /// Metric of the index [default: that of the existing index, or l2]
    #[arg(
        long,
        env = "VECGRAFT_METRIC",
        value_enum,
        ignore_case = true,
        requires = "index"
    )]
    metric: Option<Metric>,
}

pub fn run_import(options: ImportOptions) -> Result<()> {
    let matrix = MatrixFile::open(&options.file)?;
    let (row_count, dimension) = (matrix.row_count, matrix.column_count);
    let first_id = options.first_id.unwrap_or(0);
    ensure!(
        first_id.checked_add(row_count.into()).is_some(),
        "--first-id {first_id} is too high for {row_count} rows"
    );
    let cluster = options.connection.discover_cluster()?;
    let mut connection = cluster.connect_node(cluster.get_primary())?;
    if options.first_id.is_none() {
        check_stored_vectors(&mut connection, &matrix, &options)?;
    }
    if let Some(index_name) = &options.index {
        prepare_index(&mut connection, index_name, &matrix, &options)?;
    }
    check_element_types(&mut connection, &options)?;
    let ImportOptions { prefix, field, .. } = options;
    let first_key = format!("{prefix}{first_id}");
    let duration = write_rows(
        &cluster,
        row_count,
        LoadOptions::default(),
        move |rows, commands| {
            let elements = read_vectors(&matrix, rows.start, rows.len())?;
            for (row, vector) in rows.zip(elements.chunks(dimension)) {
                let (key, mut command) =
                    (format!("{prefix}{}", first_id + u64::from(row)), Vec::new());
                encode_command(
                    &mut command,
                    &[
                        b"HSET",
                        key.as_bytes(),
                        field.as_bytes(),
                        bytemuck::cast_slice(vector),
                    ],
                );
                commands.push(command);
            }
            Ok(())
        },
    )?;
    println!(
        "Imported {row_count} vectors of {dimension} dimensions from key {first_key} on, in {:.1} s.",
        duration.as_secs_f64()
    );
    Ok(())
}

fn read_vectors(matrix: &MatrixFile, first_row: u32, row_count: usize) -> Result<Vec<f32>> {
    let mut elements = Vec::new();
    matrix.append_rows(first_row, row_count, &mut elements)?;
    if let Some(index) = elements.iter().position(|element| !element.is_finite()) {
        bail!(
            "row {}, column {} is {} as FLOAT32: expected a finite value",
            first_row as usize + index / matrix.column_count,
            index % matrix.column_count,
            elements[index]
        );
    }
    Ok(elements)
}

/// Fails if an import from key number 0 on would replace another vector. Repeating one replaces none.
fn check_stored_vectors(
    connection: &mut Connection,
    matrix: &MatrixFile,
    options: &ImportOptions,
) -> Result<()> {
    const PIPELINE_LENGTH: usize = 1024;
    if connection.call_command(&["DBSIZE"])?.get_integer()? == 0 {
        return Ok(());
    }
    for first_row in (0..matrix.row_count).step_by(PIPELINE_LENGTH) {
        let rows = (first_row..matrix.row_count).take(PIPELINE_LENGTH);
        let keys = Vec::from_iter(rows.map(|row| format!("{}{row}", options.prefix)));
        let mut commands = Vec::new();
        for key in &keys {
            encode_command(
                &mut commands,
                &[b"HGET", key.as_bytes(), options.field.as_bytes()],
            );
        }
        connection.send_bytes(&commands)?;
        let elements = read_vectors(matrix, first_row, keys.len())?;
        for (key, vector) in keys.iter().zip(elements.chunks(matrix.column_count)) {
            match connection.receive_reply()? {
                Reply::Nil => {}
                Reply::Error(message) => bail!("cannot read the key {key:?}: {message}"),
                stored => ensure!(
                    stored.get_bytes()? == bytemuck::cast_slice::<f32, u8>(vector),
                    "the key {key:?} holds another vector, so nothing was imported: to add this file, \
                     pass the number of rows imported so far as --first-id, or another --prefix; to \
                     replace the stored vectors, pass --first-id 0"
                ),
            }
        }
    }
    Ok(())
}

/// Returns the value of `name` in a flat list of names and values.
fn find_entry<'a>(entries: &'a Reply, name: &str) -> Result<&'a Reply> {
    let pairs = entries.get_elements()?.as_chunks().0;
    let pair =
        (pairs.iter()).find(|[key, _]| key.get_bytes().is_ok_and(|key| key == name.as_bytes()));
    Ok(&pair.with_context(|| format!("FT.INFO lacks {name}"))?[1])
}

fn has_text(entries: &Reply, name: &str, expected: &str) -> bool {
    (find_entry(entries, name).and_then(Reply::get_text)).is_ok_and(|text| text == expected)
}

fn list_prefixes(info: &Reply) -> Result<Vec<&[u8]>> {
    let prefixes = find_entry(find_entry(info, "index_definition")?, "prefixes")?;
    prefixes
        .get_elements()?
        .iter()
        .map(Reply::get_bytes)
        .collect()
}

fn list_vector_fields<'a>(info: &'a Reply, hash_field: &str) -> Result<Vec<&'a Reply>> {
    let fields = find_entry(info, "attributes")?.get_elements()?.iter();
    let is_match = |field: &&Reply| {
        has_text(field, "identifier", hash_field) && has_text(field, "type", "VECTOR")
    };
    Ok(fields.filter(is_match).collect())
}

/// Checks every index whose prefixes overlap the import's. A node sees only the length of a vector,
/// so it would read FLOAT32 bytes as twice as many 16-bit elements.
fn check_element_types(connection: &mut Connection, options: &ImportOptions) -> Result<()> {
    let import_prefix = options.prefix.as_bytes();
    let may_cover = |prefix: &&[u8]| match prefix.strip_prefix(import_prefix) {
        Some(rest) => rest.iter().all(u8::is_ascii_digit),
        None => import_prefix.starts_with(prefix),
    };
    for name in connection.call_command(&["FT._LIST"])?.get_elements()? {
        let name = name.get_bytes()?;
        let mut command = Vec::new();
        encode_command(&mut command, &[b"FT.INFO", name]);
        connection.send_bytes(&command)?;
        let info = connection.receive_reply()?;
        if matches!(info, Reply::Error(_)) {
            // The index was dropped meanwhile.
            continue;
        }
        let fields = list_vector_fields(&info, &options.field)?;
        ensure!(
            !list_prefixes(&info)?.iter().any(may_cover)
                || fields
                    .iter()
                    .all(|field| has_text(field, "data_type", "FLOAT32")),
            "the index '{}' covers --prefix {:?} and --field {:?} with another TYPE: expected FLOAT32",
            name.escape_ascii(),
            options.prefix,
            options.field
        );
    }
    Ok(())
}

/// Checks that the index with the `FT.INFO` reply `info` will index every imported vector.
fn check_index(info: &Reply, matrix: &MatrixFile, options: &ImportOptions) -> Result<()> {
    let prefixes = list_prefixes(info)?;
    let is_covered = |key: &String| {
        prefixes
            .iter()
            .any(|prefix| key.as_bytes().starts_with(prefix))
    };
    // An index's prefix may extend into the number of a key.
    let mut keys = (0..u64::from(matrix.row_count))
        .map(|row| format!("{}{}", options.prefix, options.first_id.unwrap_or(0) + row));
    if !is_covered(&options.prefix)
        && let Some(key) = keys.find(|key| !is_covered(key))
    {
        let prefixes: Vec<_> = prefixes.into_iter().map(String::from_utf8_lossy).collect();
        bail!(
            "its prefixes {prefixes:?} do not cover the key {key:?} of --prefix {:?}",
            options.prefix
        );
    }
    let fields = list_vector_fields(info, &options.field)?;
    ensure!(
        !fields.is_empty(),
        "it has no VECTOR field on the hash field {:?} of --field",
        options.field
    );
    for field in &fields {
        let element_type = find_entry(field, "data_type")?.get_text()?;
        ensure!(
            element_type == "FLOAT32",
            "its TYPE is {element_type}: expected FLOAT32"
        );
        let dimension = find_entry(field, "dim")?.get_integer()?;
        ensure!(
            dimension == matrix.column_count as i64,
            "its DIM is {dimension}, but the file has {} columns",
            matrix.column_count
        );
    }
    if let Some(metric) = options.metric.map(Metric::get_name) {
        ensure!(
            fields
                .iter()
                .any(|field| has_text(field, "distance_metric", metric)),
            "its DISTANCE_METRIC is {}, but --metric is {metric}",
            find_entry(fields[0], "distance_metric")?.get_text()?
        );
    }
    Ok(())
}

/// Creates the index, or checks the existing index or alias of that name.
fn prepare_index(
    connection: &mut Connection,
    index_name: &str,
    matrix: &MatrixFile,
    options: &ImportOptions,
) -> Result<()> {
    match connection.call_command(&["FT.INFO", index_name]) {
        Ok(info) => check_index(&info, matrix, options)
            .with_context(|| format!("the existing index {index_name:?} does not fit the import")),
        Err(error) if format!("{error:#}").contains(&CommandError::UnknownIndex.to_string()) => {
            create_index(connection, index_name, matrix.column_count, options)
        }
        Err(error) => Err(error),
    }
}

fn create_index(
    connection: &mut Connection,
    index_name: &str,
    dimension: usize,
    options: &ImportOptions,
) -> Result<()> {
    let dimension = dimension.to_string();
    let command = [
        "FT.CREATE",
        index_name,
        "ON",
        "HASH",
        "PREFIX",
        "1",
        &options.prefix,
        "SCHEMA",
        &options.field,
        "VECTOR",
        "HNSW",
        "6",
        "TYPE",
        "FLOAT32",
        "DIM",
        &dimension,
        "DISTANCE_METRIC",
        options.metric.unwrap_or_default().get_name(),
    ];
    connection.call_command(&command).map(drop)
}
