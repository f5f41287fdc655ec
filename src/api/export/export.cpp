#include "api/export/export.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <hdf5.h>

#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "api/client/access.h"
#include "api/client/decoding.h"
#include "api/client/definition.h"
#include "api/export/file_seal.h"
#include "api/export/flat_maps.h"
#include "api/export/gauges.h"
#include "api/reader/map_reader.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/config/revision.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::api {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Their product is about the memory that an export needs.
constexpr size_t kBlockBytes = 24 << 20;
constexpr size_t kFetchers = 8;
constexpr auto kTimeout = 2min;  // longer than a failover
constexpr auto kLongestIdleDraft = 5 * kTimeout;

// HDF5 locks each file that it opens, and fails if anyone who can read it has done so first. No
// lock is needed, since a file never changes once it has its name. NetCDF offers no other switch.
// And NetCDF would read settings from the current folder, where a stranger may have left a pipe.
void guard_against_strangers() {
  ::setenv("HDF5_USE_FILE_LOCKING", "FALSE", 1);
  ::setenv("NCRCENV_IGNORE", "1", 1);
}

// After a failed write, HDF5 prints its call stack, and then crashes while tidying up at exit.
// Call this on each thread before its first use, which includes using NetCDF.
void calm_hdf5() {
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
}

// A file that has its final name only once it is whole, and is otherwise removed. Others may be
// able to write in its folder, so it is created afresh, and then never opened by its name.
class Draft {
 public:
  explicit Draft(const fs::path& file)
      : name_(fmt::format("{}.{:08x}.partial", file.string(), std::random_device()())),
        final_(file),
        file_(open_file(name_.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644)) {
    if (!file_) throw std::runtime_error(error_text());
    struct flock lock = {.l_type = F_WRLCK};
    ::fcntl(file_.get(), F_OFD_SETLK, &lock);  // only for remove_abandoned()
  }
  ~Draft() { unlink(reach(name_).c_str()); }

  // Removes the drafts of `file` whose writers were killed. Locks may be local to each machine, so
  // one that has been written within `idle` is left too.
  static void remove_abandoned(const fs::path& file, std::chrono::seconds idle) try {
    const std::string stem = file.filename().string() + ".";
    for (const fs::path& entry : list_folder(fs::absolute(file).parent_path())) {
      const std::string name = entry.filename();
      if (!name.starts_with(stem) || !name.ends_with(".partial") ||
          name.find_first_not_of("0123456789abcdef", stem.size()) != stem.size() + 8 ||
          name.size() != stem.size() + 16)
        continue;
      const Descriptor draft(open_file(entry.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW));
      struct stat facts = {};
      struct flock lock = {.l_type = F_RDLCK};
      if (draft && ::fstat(draft.get(), &facts) == 0 && facts.st_uid == ::geteuid() &&
          std::time(nullptr) - facts.st_mtime >= idle.count() &&
          ::fcntl(draft.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK)
        ::unlink(reach(entry).c_str());
    }
  } catch (const FileError&) {
    // A folder may be written that cannot be listed.
  }

  // For libraries that take only a path.
  fs::path path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

  void seal() const { append_seal(file_.get()); }

  void sync() const {
    if (fsync(file_.get()) != 0) throw std::runtime_error(error_text());
  }

  void move_into_place() const { fs::rename(reach(name_), reach(final_)); }

 private:
  const fs::path name_;
  const fs::path final_;
  const Descriptor file_;
};

// It differs once the file has been replaced.
fs::file_time_type version_of(const fs::path& file) {
  std::error_code absent;
  return fs::last_write_time(reach(file), absent);
}

// A GIS would go on showing them, from the file that is about to be replaced.
void set_pyramids_aside(const fs::path& tiff) {
  const auto is_erdas = [](const fs::path& file) {  // TeX's files have the same ending
    constexpr std::string_view kTag = "EHFA_HEADER_TAG";
    const Descriptor opened(open_file(file.c_str(), O_RDONLY | O_NONBLOCK));
    std::string tag(kTag.size(), ' ');
    return ::read(opened.get(), tag.data(), tag.size()) > 0 && tag == kTag;
  };
  for (const fs::path& file : {fs::path(tiff) += ".ovr", fs::path(tiff) += ".aux",
                               fs::path(tiff).replace_extension(".aux")}) {
    if (file.extension() == ".aux" ? !is_erdas(file) : !is_there(file)) continue;
    std::error_code error;
    fs::rename(reach_name(file), reach_name(file.string() + ".old"), error);
    if (error)
      fmt::print(stderr, "warning: {} is out of date, and cannot be moved: {}.\n", file.string(),
                 error.message());
  }
}

struct Format {
  decltype(&create_netcdf) create;
  bool flat = true;  // see flat_maps.h

  bool is_xdmf() const { return create == create_xdmf_arrays; }
};

Format format_of(const ExportOptions& options) {
  const fs::path type = options.file.extension();
  if (type == ".nc") return {options.for_gis ? create_gis_netcdf : create_netcdf, options.for_gis};
  if (type == ".tif" || type == ".tiff") return {create_geotiff};
  if (type == ".xmf" || type == ".xdmf") return {create_xdmf_arrays};
  throw UserError(
      fmt::format("cannot tell which format {} should have.\n  End its name in .nc for NetCDF, "
                  "in .tif for GeoTIFF, or in .xmf for ParaView.",
                  options.file.string()));
}

void cut_down_to_step(study::FieldSpec& field, uint32_t step) {
  if (field.steps == 1) return;
  if (step >= field.steps) {
    throw UserError(fmt::format("the steps of {} are 0 to {}, so nothing was exported.", field.name,
                                field.steps - 1));
  }
  field.steps = 1;
  if (field.time) field.time = {.start = field.time->at(step), .units = field.time->units};
}

std::vector<study::FieldSpec> choose_fields(const study::Study& study,
                                            const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::count(study.fields, name, &study::FieldSpec::name) == 0) {
      throw UserError(fmt::format("the study has no field '{}', so nothing was exported.", name));
    }
  }
  std::vector<study::FieldSpec> fields = study.fields;
  std::erase_if(fields, [&](const study::FieldSpec& field) {
    return !names.empty() && std::ranges::count(names, field.name) == 0;
  });
  return fields;
}

std::vector<double> ascending(const std::vector<double>& values,
                              const std::vector<double>& more = {}) {
  std::set<double> distinct(values.begin(), values.end());
  distinct.insert(more.begin(), more.end());
  return {distinct.begin(), distinct.end()};
}

// The API's names for what is fetched, in the order of their kinds.
std::vector<std::string> statistics_of(const Contents& contents, const study::Field& field) {
  std::vector<std::string> names;
  for (const auto kind : estimator::kStatisticKinds) {
    for (size_t i = 0; i < contents.count(field, kind); ++i) {
      names.push_back(std::string(about(kind).name) + contents.argument_text(field, kind, i));
    }
  }
  return names;
}

// Likewise for the planes.
std::vector<std::string> planes_of(const study::FieldSpec& field) {
  std::vector<std::string> names = {"estimate", "lower", "upper", "rank_error"};
  if (field.sampling_error) names.insert(names.end(), {"confidence_lower", "confidence_upper"});
  return names;
}

// Where the statistics of this kind begin, in their list.
size_t first_of(estimator::Statistic::Kind kind, const Contents& contents,
                const study::Field& field) {
  size_t first = 0;
  for (const auto earlier : estimator::kStatisticKinds)
    first += earlier < kind ? contents.count(field, earlier) : 0;
  return first;
}

std::optional<study::Mesh> load_mesh(const study::StudyDirectory& directory,
                                     const study::Study& study, uint32_t place, bool needed) try {
  const auto& [name, cells, mesh] = study.places[place];
  if (!mesh || mesh->is_grid()) return std::nullopt;
  return study::read_checked_mesh(directory.recorded_mesh(*mesh, place), cells);
} catch (const UserError& error) {
  if (needed) throw;
  fmt::print(stderr, "warning: the maps are written without the cells' positions: {}\n",
             error.what());
  return std::nullopt;
}

study::ParameterTable parameters_of(const std::vector<RunId>& runs, const study::Study& study,
                                    uint32_t planned_runs) {
  const uint32_t count = runs.empty() ? 0 : std::ranges::max(runs) + 1;
  const study::ParameterTable all = study::draw_parameters(study.design, planned_runs, count);
  study::ParameterTable table = {.names = all.names, .types = all.types};
  for (const RunId run : runs) table.rows.push_back(all.rows[run]);
  return table;
}

uint64_t map_bytes(const Contents& contents) {
  uint64_t bytes = 0;
  for (const study::FieldSpec& field : contents.fields) {
    bytes += estimator::value_bytes(field.precision) *
             (field.keep_values ? contents.manifest.size() : 0) *
             contents.study.place_of(field).cells * field.steps;
    for (const Variable& variable : kVariables) {
      bytes += estimator::value_bytes(field.precision) * contents.count(field, variable) *
               contents.study.place_of(field).cells * field.steps;
    }
  }
  return bytes;
}

void make_room(const fs::path& file, uint64_t bytes) {
  const fs::path folder = reach(fs::absolute(file).parent_path());
  Draft::remove_abandoned(file, bytes > fs::space(folder).available ? 0s : kLongestIdleDraft);
  const uint64_t available = fs::space(folder).available;
  if (bytes <= available) return;
  throw std::runtime_error(fmt::format("it needs {:.3g} GB, and its disk has {:.3g} GB free",
                                       bytes / 1e9, available / 1e9));
}

// A rank reads all of a shard's cells and steps for each run, so a block has them all.
void plan_kept_blocks(const study::FieldSpec& field, const study::Place& place, size_t runs,
                      std::vector<Block>& blocks) {
  const size_t run_bytes =
      estimator::value_bytes(field.precision) * place.shard_cells * field.steps;
  const size_t at_once = kBlockBytes / run_bytes + 1;
  for (size_t cell = 0; cell < place.cells; cell += place.shard_cells) {
    for (size_t run = 0; run < runs; run += at_once) {
      blocks.push_back({field, 0, field.steps, cell,
                        std::min<size_t>(place.shard_cells, place.cells - cell), run,
                        std::min(at_once, runs - run)});
    }
  }
}

// Blocks follow shards, because a rank rebuilds an epoch that has passed one shard at a time.
std::vector<Block> plan_blocks(const Contents& contents, const study::Layout& layout) {
  std::vector<Block> blocks;
  for (const study::FieldSpec& field : contents.fields) {
    const auto& [name, all_cells, shard_cells] = layout.places[field.place];
    const size_t layers = statistics_of(contents, field).size() * planes_of(field).size();
    const size_t series = kBlockBytes / (layers * estimator::value_bytes(field.precision));
    const size_t shards = std::max<size_t>(1, series / (size_t{shard_cells} * field.steps));
    const size_t cells = std::min(series, shards * shard_cells);
    const size_t steps = series / cells;
    for (size_t cell = 0; cell < all_cells; cell += cells) {
      for (size_t step = 0; step < field.steps; step += steps) {
        blocks.push_back({field, step, std::min(steps, field.steps - step), cell,
                          std::min(cells, all_cells - cell)});
      }
    }
    if (field.keep_values)
      plan_kept_blocks(field, layout.places[field.place], contents.manifest.size(), blocks);
  }
  return blocks;
}

using Hurry = std::function<bool()>;

// The ranks, or else the leader: it waits out longer faults, and may be all that can be reached.
class BlockSource {
 public:
  BlockSource(const study::StudyDirectory& directory, const StudyInfo& study_info,
              const Hurry& hurry)
      : leader(api_access(directory), kTimeout, hurry), ranks_(directory, study_info, hurry) {}

  Buffer get(const std::string& target) {
    std::string trouble;
    if (failures_ < kMostFailures) try {
        Buffer answer = ranks_.get(fmt::format("{}&bookmark={}", target, leader.bookmark()));
        failures_ = 0;
        return answer;
      } catch (const ApiError& error) {
        ++failures_;
        trouble = error.what();
      }
    Buffer answer = Buffer::copy_of(bytes_of(leader.get_bytes(target)));
    static std::atomic_flag warned;
    if (failures_ == kMostFailures && !warned.test_and_set()) {
      fmt::print(stderr, "warning: reading through a coordinator, which is slower: {}\n", trouble);
    }
    return answer;
  }

  ApiClient leader;

 private:
  static constexpr int kMostFailures = 2;  // in a row

  MapReader ranks_;
  int failures_ = 0;
};

// Fetches blocks on several threads, each from its own stretch of the mesh and so its own ranks.
class BlockFetcher {
 public:
  BlockFetcher(const Contents& contents, std::vector<Block> blocks, MapFile& file,
               std::function<void(double)> progress, Hurry hurry)
      : contents_(contents),
        blocks_(std::move(blocks)),
        file_(file),
        progress_(std::move(progress)),
        hurry_(std::move(hurry)) {}

  void run(const study::StudyDirectory& directory) {
    const StudyInfo study_info(contents_.study, directory.layout(), directory);
    std::vector<std::jthread> fetchers;
    const size_t count = std::min(kFetchers, blocks_.size());
    for (size_t i = 0; i < count; ++i) {
      fetchers.emplace_back([&, i] {
        fetch(directory, study_info, i * blocks_.size() / count, (i + 1) * blocks_.size() / count);
      });
    }
    fetchers.clear();
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  void fetch(const study::StudyDirectory& directory, const StudyInfo& study_info, size_t first,
             size_t end) try {
    calm_hdf5();
    BlockSource source(directory, study_info, hurry_);
    Clock::time_point renewal = Clock::now();
    for (const Block& block : std::span(blocks_).subspan(first, end - first)) {
      if (Clock::now() >= renewal) renewal = Clock::now() + renew_pin(source.leader) / 4;
      const Buffer answer = source.get(target_of(block));
      const std::lock_guard lock(mutex_);
      if (failure_) return;
      store(block, values_in(answer, block));
      if (progress_) progress_(1.0 * ++done_ / blocks_.size());
    }
  } catch (...) {
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
  }

  // Returns how long it lasts.
  Clock::duration renew_pin(ApiClient& client) const {
    const double lifetime =
        client.get(fmt::format("/v1/snapshot?manifest=digest&epoch={}", contents_.epoch))
            .at("pin_seconds");
    return std::chrono::milliseconds(std::lround(1000 * lifetime));
  }

  std::string target_of(const Block& block) const {
    const size_t step = contents_.steps_skipped(block.field) + block.first_step;
    if (block.runs > 0) {
      return fmt::format("/v1/values/{}?epoch={}&runs={}:{}&steps={}:{}&cells={}:{}",
                         block.field.name, contents_.epoch, block.first_run,
                         block.first_run + block.runs, step, step + block.steps, block.first_cell,
                         block.first_cell + block.cells);
    }
    return fmt::format(
        "/v1/maps/{}?epoch={}&manifest=false&statistics={}"
        "&planes={}&steps={}:{}&cells={}:{}",
        block.field.name, contents_.epoch, fmt::join(statistics_of(contents_, block.field), ","),
        fmt::join(planes_of(block.field), ","), step, step + block.steps, block.first_cell,
        block.first_cell + block.cells);
  }

  ByteView values_in(const Buffer& answer, const Block& block) const try {
    if (block.runs > 0) {
      const auto first = contents_.manifest.begin() + std::ptrdiff_t(block.first_run);
      return read_map(answer.view(),
                      {{"field", block.field.name},
                       {"epoch", contents_.epoch},
                       {"run_ids", std::vector(first, first + std::ptrdiff_t(block.runs))},
                       {"dtype", estimator::name_of(block.field.precision)},
                       {"shape", {block.runs, block.steps, block.cells}}});
    }
    const std::vector<std::string> statistics = statistics_of(contents_, block.field);
    return read_map(
        answer.view(),
        {{"field", block.field.name},
         {"epoch", contents_.epoch},
         {"runs", contents_.manifest.size()},
         {"statistics", statistics},
         {"dtype", estimator::name_of(block.field.precision)},
         {"shape", {statistics.size(), planes_of(block.field).size(), block.steps, block.cells}}});
  } catch (const CorruptData& fault) {
    throw ApiError::bad_answer("/v1/maps", fault.what());
  }

  void store(const Block& block, ByteView values) {
    if (block.runs > 0) return file_.write_kept(block, values.data());
    const size_t layer_bytes =
        block.steps * block.cells * estimator::value_bytes(block.field.precision);
    for (const Variable& variable : kVariables) {
      for (size_t i = 0; i < contents_.count(block.field, variable); ++i) {
        const size_t statistic = first_of(variable.kind, contents_, block.field) + i;
        const size_t layer =
            statistic * planes_of(block.field).size() + static_cast<size_t>(variable.plane);
        file_.write(block, variable, i, values.data() + layer * layer_bytes);
      }
    }
  }

  const Contents& contents_;
  const std::vector<Block> blocks_;
  std::mutex mutex_;  // for the rest
  MapFile& file_;
  std::function<void(double)> progress_;
  const Hurry hurry_;
  size_t done_ = 0;
  std::exception_ptr failure_;
};

// Of all that decides what a full export holds, apart from the epoch.
std::string digest_of_sources(const study::StudyDirectory& directory, const study::Study& study,
                              const RunSummary& summary) {
  Bytes sources = encode(summary);
  for (const std::string& text : {directory.id(), study.text, study.table_text}) {
    Encoder(sources).put(text);
  }
  // What dates and reference systems are taken to mean does not follow from their texts alone.
  for (const study::FieldSpec& field : study.fields) {
    if (field.time && field.time->units.find(' ') != std::string::npos)
      Encoder(sources).put(field.time->units);
  }
  for (uint32_t place = 0; place < study.places.size(); ++place) {
    const std::optional<study::MeshSpec>& given = study.places[place].mesh;
    if (given && !given->crs.empty()) Encoder(sources).put(given->units);
    if (!given || given->is_grid()) continue;
    const study::MeshSpec mesh = directory.recorded_mesh(*given, place);
    Encoder(sources).put(mesh.fingerprint);
    Encoder(sources).put(checksum(bytes_of(try_read_file(mesh.file).value_or(""))));
  }
  return fmt::format("{:016x}", checksum(sources));
}

// For a mesh that has only nodes, since XDMF needs cells.
void add_vertices(study::Mesh& mesh) {
  for (uint32_t node = 0; node < mesh.points.size() / 3; ++node) {
    mesh.types.push_back(study::kVertex);
    mesh.connectivity.push_back(node);
    mesh.offsets.push_back(node + 1);
  }
}

// All that does not depend on the epoch.
Contents plan_contents(const study::StudyDirectory& directory, const study::Study& study,
                       const ExportOptions& options, const Format& format) {
  Contents contents = {.study = study,
                       .fields = choose_fields(study, options.fields),
                       .percentiles = options.percentiles.empty() ? study.estimator.percentiles
                                                                  : ascending(options.percentiles),
                       .thresholds = ascending(study.estimator.thresholds, options.thresholds),
                       .only_step = options.step};
  for (study::FieldSpec& field : contents.fields) {
    field.thresholds = ascending(field.thresholds, options.thresholds);
    field.sampling_error |= options.sampling_error;
    field.keep_values &= !format.flat && !options.without_values;
    if (options.step) cut_down_to_step(field, *options.step);
  }
  if (format.flat) keep_fields_that_share_axes(contents, !options.fields.empty());
  contents.meshes.resize(study.places.size());
  for (uint32_t place = 0; place < study.places.size(); ++place) {
    if (format.flat && place != contents.fields.front().place) continue;
    std::optional<study::Mesh>& mesh = contents.meshes[place];
    mesh = load_mesh(directory, study, place, format.flat);
    if (format.is_xdmf() && !mesh) mesh = mesh_for_xdmf(study.places[place]);
    if (format.is_xdmf() && mesh->types.empty()) add_vertices(*mesh);
  }
  return contents;
}

std::string fetch_sensitivity_warning(ApiClient& client, const Contents& contents) {
  std::vector<std::string> all;
  for (const study::FieldSpec& field : contents.fields) {
    if (field.inputs.empty()) continue;
    const nlohmann::json one_cell = client.get(
        fmt::format("/v1/maps/{}?epoch={}&manifest=false&statistics=unexplained&steps=0&cells=0"
                    "&format=json",
                    field.name, contents.epoch));
    for (const nlohmann::json& warning : one_cell.at("sensitivity_warnings")) {
      if (std::ranges::count(all, warning.get<std::string>()) == 0) all.push_back(warning);
    }
  }
  return fmt::format("{}", fmt::join(all, " "));
}

nlohmann::json fetch_accuracy(const study::StudyDirectory& directory, const Contents& contents,
                              const Hurry& hurry) {
  const StudyInfo study_info(contents.study, directory.layout(), directory);
  const std::string target = fmt::format("/v1/accuracy?epoch={}", contents.epoch);
  return read_answer(target, text_of(BlockSource(directory, study_info, hurry).get(target).view()));
}

Exported write_files(const study::StudyDirectory& directory, const study::Study& study,
                     const ExportOptions& options) {
  const Format format = format_of(options);
  const bool as_xdmf = format.is_xdmf();
  Contents contents = plan_contents(directory, study, options, format);
  const ApiAccess access = api_access(directory);
  const study::Layout& layout = directory.layout();
  const fs::file_time_type replaces = version_of(options.file);
  const Hurry hurry = [&options] { return !options.why_give_up().empty(); };
  ApiClient client(access, kTimeout, hurry);
  const nlohmann::json snapshot = client.get("/v1/snapshot");
  // Any definition that the ledger has from now on has the parameters of the snapshot's runs.
  std::optional<study::Study> edited;
  if (snapshot.value("definition", "") != study::digest_of(study)) {
    const std::optional<study::Cache> published = fetch_definition(client, std::nullopt);
    if (published) edited = study::study_of(published->definition, directory);
    contents.lacks_parameters = !published;
  }
  // The maps need no table. But maps.nc may have the last record of the runs' parameters.
  if (contents.lacks_parameters &&
      fs::weakly_canonical(options.file) == fs::weakly_canonical(maps_file(directory))) {
    throw UserError(
        "the ledger has yet to be given the table of the runs' parameters, so maps.nc was left as "
        "it is.\n  Give `quorra up` the right table, or start a host that has it. If it is lost, "
        "`quorra export NAME.nc` still writes the maps.");
  }
  snapshot.at("epoch").get_to(contents.epoch);
  snapshot.at("manifest").get_to(contents.manifest);
  const fs::path arrays = as_xdmf ? fs::path(options.file).replace_extension(".h5") : options.file;
  make_room(arrays, map_bytes(contents));
  snapshot.at("planned_runs").get_to(contents.planned_runs);
  snapshot.at("uncounted_runs").get_to(contents.uncounted_runs);
  snapshot.at("failed").get_to(contents.failed);
  if (!contents.lacks_parameters) {
    const uint32_t planned = layout.estimator.planned_runs;
    const study::Study& of_runs = edited ? *edited : study;
    contents.parameters = parameters_of(contents.manifest, of_runs, planned);
    contents.failed_parameters = parameters_of(contents.failed, of_runs, planned);
  }
  const nlohmann::json accuracy = fetch_accuracy(directory, contents, hurry);
  contents.verdict = {accuracy.at("statement"), accuracy.at("verdict"), accuracy.at("outside")};
  for (const study::FieldSpec& field : contents.fields) {
    contents.at_gauges[field.name] = fetch_gauges(client, contents, field);
    if (!field.tolerance || !contents.tolerance_verdict.empty()) continue;
    contents.tolerance_verdict =
        client.get(fmt::format("/v1/tolerances?epoch={}", contents.epoch)).at("verdict");
  }
  const nlohmann::json model = client.get(fmt::format("/v1/model?epoch={}", contents.epoch));
  if (model.at("digest").is_string()) contents.model = model["digest"];
  contents.model_statement = model.at("statement");
  contents.sensitivity_warning = fetch_sensitivity_warning(client, contents);
  if (options.fields.empty() && options.percentiles.empty() && !options.step && !format.flat &&
      !options.without_values && !contents.lacks_parameters) {
    contents.study_id = directory.id();
    contents.made_from =
        digest_of_sources(directory, study, {contents.planned_runs, contents.failed});
    contents.bookmark = snapshot.value("epoch_bookmark", "");
  }

  guard_against_strangers();
  calm_hdf5();
  if (as_xdmf && is_there(arrays) && !holds_xdmf_arrays(arrays)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that is not from an earlier export.\n  No "
                    "file was changed. Move it away, or choose another name.",
                    options.file.string(), arrays.string()));
  }
  const fs::path namesake =
      fs::path(options.file)
          .replace_extension(options.file.extension() == ".xmf" ? ".xdmf" : ".xmf");
  if (as_xdmf && is_there(arrays) && is_there(namesake)) {
    throw UserError(
        fmt::format("{} needs {} for its arrays, and that holds those of {}.\n  No file was "
                    "changed. Remove that export, or choose another name.",
                    options.file.string(), arrays.string(), namesake.string()));
  }
  const Draft draft(arrays);
  const auto file = format.create(draft.path(), contents);
  BlockFetcher(contents, plan_blocks(contents, layout), *file, options.progress, hurry)
      .run(directory);
  file->close();
  if (!format.flat) draft.seal();
  draft.sync();
  if (format.create == create_netcdf && version_of(options.file) != replaces &&
      has_sound_seal(options.file) && netcdf_is_later(options.file, contents)) {
    throw UserError(fmt::format("{} has been written with later maps meanwhile, and is left so.",
                                options.file.string()));
  }
  if (format.create == create_geotiff) set_pyramids_aside(options.file);
  if (as_xdmf) fs::remove(reach(options.file));  // it describes other arrays
  draft.move_into_place();
  Draft::remove_abandoned(arrays, kLongestIdleDraft);
  if (as_xdmf) replace_file(fs::absolute(options.file), xdmf_text(contents, arrays.filename()));
  return {contents.epoch,
          contents.manifest.size(),
          !contents.bookmark.empty() &&
              contents.manifest.size() + contents.failed.size() >= contents.planned_runs,
          fs::file_size(reach(arrays)),
          warning_about(contents),
          contents.verdict,
          contents.tolerance_verdict,
          accuracy};
}

}  // namespace

Exported export_maps(const study::StudyDirectory& directory, const study::Study& study,
                     const ExportOptions& options) try {
  return write_files(directory, study, options);
} catch (const UserError&) {
  throw;
} catch (const std::runtime_error& error) {
  const std::string why = options.why_give_up();
  throw UserError(
      fmt::format("cannot write {}: {}\n  No file was changed, and the study's results "
                  "are safe. Run `quorra export` to try again.",
                  options.file.string(), why.empty() ? error.what() : why));
}

std::string bookmark_in_maps_file(const study::StudyDirectory& directory, const study::Study& study,
                                  const RunSummary& summary) {
  guard_against_strangers();
  calm_hdf5();
  if (!has_sound_seal(maps_file(directory))) return "";
  return netcdf_bookmark(maps_file(directory), digest_of_sources(directory, study, summary));
}

}  // namespace quorra::api
