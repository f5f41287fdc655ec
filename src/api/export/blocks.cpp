#include "api/export/blocks.h"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>

#include "api/client/access.h"
#include "api/client/decoding.h"
#include "api/export/block_layers.h"
#include "api/export/block_source.h"
#include "api/export/error_survey.h"
#include "api/export/hdf5.h"
#include "study/read_grain.h"

namespace quorra::api {
namespace {

// Their product is about the memory that an export needs.
constexpr size_t kBlockBytes = 24 << 20;
constexpr size_t kFetchers = 8;
constexpr size_t kFewestShardsInBlock = 4;
constexpr size_t kMostRowsInBlock = 4096;  // of a window

// How a field's cells in the file may be cut into blocks.
struct Grain {
  Grain(const Contents& contents, const study::Field& field, size_t chunk)
      : all(contents.study.places[field.place].cells),
        shard(contents.layout.places[field.place].shard_cells),
        unit(chunk) {
    const std::optional<Window>& window = contents.windows[field.place];
    if (!window) return;
    unit = window->size[0];
    most = kMostRowsInBlock * unit;
    shard = at_least(shard / window->columns * unit);
  }

  size_t at_least(size_t cells) const {
    return std::min(std::max<size_t>((cells + unit - 1) / unit, 1) * unit, most);
  }

  size_t all, shard, unit, most = SIZE_MAX;
};

// A rank reads all of a shard's cells and steps for each run, so a block has them all.
void plan_kept_blocks(const study::FieldSpec& field, const Grain& grain, size_t runs,
                      std::vector<Block>& blocks) {
  const size_t run_bytes = estimator::value_bytes(field.precision) * grain.shard * field.steps;
  const size_t at_once = kBlockBytes / run_bytes + 1;
  for (size_t cell = 0; cell < grain.all; cell += grain.shard) {
    for (size_t run = 0; run < runs; run += at_once) {
      blocks.push_back({field, 0, field.steps, cell, std::min(grain.shard, grain.all - cell), run,
                        std::min(at_once, runs - run)});
    }
  }
}

// Blocks follow the file's chunks. They are a few shards wide, because a rank may have to rebuild a
// shard's slabs for each block that has a part of it.
std::vector<Block> plan_blocks(const Contents& contents, const MapFile& file) {
  std::vector<Block> blocks;
  for (const study::FieldSpec& field : contents.fields) {
    const Grain grain(contents, field, file.chunk_cells(contents.study.place_of(field).cells));
    std::vector<Block> kinds;  // one for each answer that the same cells and steps need
    size_t layers = 1;
    for (size_t split = 0; split < places_in(contents.splits(field)); ++split) {
      for (const bool of_change : {false, true}) {
        const Block kind{.field = field, .split = split, .of_change = of_change};
        const Layers asked(contents, kind);
        if (!asked.maps.empty()) kinds.push_back(kind);
        layers = std::max(layers, asked.statistics.size() * asked.planes.size());
      }
    }
    const size_t series = kBlockBytes / (layers * estimator::value_bytes(field.precision));
    const size_t shards = std::max(kFewestShardsInBlock, series / (grain.shard * field.steps));
    const size_t together = std::min(study::read_grain(field).steps, field.steps);
    const size_t cells =
        grain.at_least(std::min({series / together, shards * grain.shard, grain.all}));
    const size_t steps = std::max<size_t>(series / cells / together, 1) * together;
    for (size_t cell = 0; cell < grain.all; cell += cells) {
      for (size_t step = 0; step < field.steps; step += steps) {
        for (Block block : kinds) {
          block.first_step = step, block.steps = std::min(steps, field.steps - step);
          block.first_cell = cell, block.cells = std::min(cells, grain.all - cell);
          blocks.push_back(std::move(block));
        }
      }
    }
    if (field.keep_values) plan_kept_blocks(field, grain, contents.manifest.size(), blocks);
  }
  return blocks;
}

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
    const StudyInfo study_info(contents_.whole_study, directory.layout(), directory);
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
    for (const Block& block : std::span(blocks_).subspan(first, end - first)) {
      const Layers layers(contents_, block);
      const Buffer answer = source.get(target_of(block, layers));
      const std::lock_guard lock(mutex_);
      if (failure_) return;
      if (const ByteView values = values_in(answer, block, layers); block.runs > 0) {
        write_runs(contents_, block, values, file_, &MapFile::write_kept);
      } else {
        layers.write(block, values, file_);
      }
      if (progress_) progress_(1.0 * ++done_ / blocks_.size());
    }
  } catch (...) {
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
  }

  std::string target_of(const Block& block, const Layers& layers) const {
    const std::optional<Window>& window = contents_.windows[block.field.place];
    const std::string cells =
        window ? "box=" + window->box_of(block.first_cell, block.cells)
               : fmt::format("cells={}:{}", block.first_cell, block.first_cell + block.cells);
    const size_t step = contents_.steps_skipped(block.field) + block.first_step;
    if (block.runs > 0) {
      return fmt::format("/v1/values/{}?epoch={}&runs={}:{}&steps={}:{}&{}&weights_digest={}",
                         block.field.name, contents_.epoch, block.first_run,
                         block.first_run + block.runs, step, step + block.steps, cells,
                         contents_.study.weights.digest);
    }
    // A run that fails meanwhile must not widen only the later blocks' intervals.
    const size_t scenario =
        block.split * contents_.scenarios().count() / places_in(contents_.splits(block.field));
    return fmt::format(
        "/v1/maps/{}?epoch={}&manifest=false&statistics={}"
        "&planes={}&steps={}:{}&{}{}{}",
        block.field.name, contents_.epoch, fmt::join(layers.statistics, ","),
        fmt::join(layers.planes, ","), step, step + block.steps, cells,
        contents_.query(block.field, block.split),
        block.of_change
            ? "&compare_with=" + block.field.compare_with
            : fmt::format("&uncounted_runs={}", contents_.uncounted_by_scenario.at(scenario)));
  }

  ByteView values_in(const Buffer& answer, const Block& block, const Layers& layers) const try {
    if (block.runs > 0) {
      const auto first = contents_.manifest.begin() + std::ptrdiff_t(block.first_run);
      return read_map(answer.view(),
                      {{"field", block.field.name},
                       {"epoch", contents_.epoch},
                       {"run_ids", std::vector(first, first + std::ptrdiff_t(block.runs))},
                       {"dtype", estimator::name_of(block.field.precision)},
                       {"shape", {block.runs, block.steps, block.cells}}});
    }
    return read_map(
        answer.view(),
        {{"field", block.field.name},
         {"epoch", contents_.epoch},
         {"runs", contents_.manifest.size()},
         {"statistics", layers.statistics},
         {"dtype", estimator::name_of(block.field.precision)},
         {"shape", {layers.statistics.size(), layers.planes.size(), block.steps, block.cells}}});
  } catch (const CorruptData& fault) {
    throw ApiError::bad_answer("/v1/maps", fault.what());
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

}  // namespace

std::jthread keep_pinned(const study::StudyDirectory& directory, const nlohmann::json& snapshot) {
  // Often enough that a new leader, which knows no pins, soon hears of it.
  const std::chrono::duration<double> period(
      std::min(snapshot.at("pin_seconds").get<double>() / 4, 5.0));
  const std::string target = "/v1/snapshot?manifest=digest&epoch=" + snapshot.at("epoch").dump();
  return std::jthread([=, access = api_access(directory)](const std::stop_token& stop) {
    const auto stops = [&] { return stop.stop_requested(); };
    ApiClient leader(access, kExportTimeout, stops);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, period, stops)) try {
        leader.get(target);
      } catch (const std::runtime_error&) {
        // The next read fails, if it matters.
      }
  });
}

void fetch_maps(const study::StudyDirectory& directory, const Contents& contents, MapFile& file,
                const std::function<void(double)>& progress, const Hurry& hurry) {
  BlockFetcher(contents, plan_blocks(contents, file), file, progress, hurry).run(directory);
}

nlohmann::json fetch_accuracy(const study::StudyDirectory& directory, const Contents& contents,
                              const Hurry& hurry) {
  const StudyInfo study_info(contents.whole_study, directory.layout(), directory);
  std::string target = fmt::format("/v1/accuracy?epoch={}", contents.epoch);
  // Judging every step takes far longer than fetching one. A report is about them all.
  const auto has_steps = [&](const study::Field& field) {
    return std::ranges::find(contents.study.fields, field.name, &study::Field::name)->steps > 1;
  };
  if (contents.only_step && !contents.options.with_errors &&
      std::ranges::any_of(contents.fields, has_steps))
    target += fmt::format("&step={}", *contents.only_step);
  return read_answer(target, text_of(BlockSource(directory, study_info, hurry).get(target).view()));
}

std::vector<MapErrors> fetch_errors(const study::StudyDirectory& directory,
                                    const Contents& contents, const Hurry& hurry) {
  const StudyInfo study_info(contents.whole_study, directory.layout(), directory);
  BlockSource source(directory, study_info, hurry);
  return survey_errors(contents, [&](const std::string& target) {
    return std::string(text_of(source.get(target).view()));
  });
}

}  // namespace quorra::api
