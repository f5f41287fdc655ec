#include "cli/report/outlook.h"

#include <fmt/format.h>

#include "api/client/access.h"
#include "api/client/survey.h"
#include "cli/report/table.h"
#include "platform/base/readable.h"
#include "study/dry_value.h"
#include "study/field_costs.h"
#include "study/log_limits.h"
#include "study/sizing/plan.h"

namespace quorra::cli {
namespace {

using nlohmann::json;
using study::FieldSample;

constexpr uint64_t kSeriesSampled = 1024;
constexpr size_t kSamplers = 8;  // each request waits for one rank's disk
constexpr uint64_t kGrowthBetweenLooks = 4;

bool is_binned(const study::Field& field) { return field.error.has_value(); }

std::vector<json> ranks_that_are_up(const json& status) {
  std::vector<json> ranks;
  for (const json& node : status.at("nodes")) {
    if (node.contains("stats") && node["state"] != "down" && node["state"] != "retired")
      ranks.push_back(node);
  }
  return ranks;
}

double total_of(const std::vector<json>& ranks, const char* figure) {
  double total = 0;
  for (const json& rank : ranks) total += rank["stats"].value(figure, 0.0);
  return total;
}

// As much of the study as sizes its disk. Its own file may have tables that are slow to read.
study::Study outline_of(const study::Layout& layout, const json& status,
                        const FieldSamples& samples) {
  study::Study study;
  study.runs.count = status.at("settings").at("run_count");
  study.runs.concurrency = std::max(status["settings"].at("concurrency").get<uint32_t>(), 1u);
  study.server.ranks = std::max<uint32_t>(ranks_that_are_up(status).size(), 1);
  study.server.replicas = status.at("replicas");
  for (const study::Field& field : layout.fields) {
    study::FieldSpec& spec = study.fields.emplace_back(study::FieldSpec{field});
    if (const auto found = samples.find(field.name); found != samples.end())
      spec.sample = std::make_shared<FieldSample>(found->second);
  }
  return study;
}

FieldSample part_of_sample(api::ApiClient& api, const study::Layout& layout,
                           const study::Field& field, size_t part) {
  const estimator::Scenarios& scenarios = layout.scenarios;
  api::Survey survey{.planes = {"estimate"},
                     .most_series = (kSeriesSampled - 1) / scenarios.count() + 1,
                     .part = part,
                     .parts = kSamplers};
  for (const double one : FieldSample::kPercentiles)
    survey.statistics.push_back(one == 0 ? "min" : one == 100 ? "max" : fmt::format("p{}", one));
  const std::optional<double> mark = study::Absence(layout, field).mark;
  FieldSample sample{.error = field.error};
  const auto take = [&](uint64_t, uint32_t, std::span<const double> figures) {
    if (std::isnan(figures.front())) return;  // its scenario has no runs
    FieldSample::Profile profile;
    std::ranges::transform(figures, profile.begin(), [&](double value) {
      return std::isfinite(value) && value != mark ? value : NAN;
    });
    ++sample.series;
    if (std::ranges::any_of(profile, FieldSample::is_wet)) sample.wet.push_back(profile);
  };
  for (uint32_t scenario = 0; scenario < scenarios.count(); ++scenario) {
    if (!scenarios.names.empty()) survey.query = "&scenario=" + scenarios.names[scenario];
    const json header = survey.read(
        layout, field, [&](const std::string& target) { return api.get_bytes(target); }, take);
    if (header.is_null()) break;
    sample.runs = std::max(sample.runs, header.value("scenario_runs", header.value("runs", 0u)));
  }
  return sample;
}

// Ranks count their records' bytes over all fields. The binned ones share what the rest leave.
void add_code_bytes(const study::Layout& layout, const json& status, FieldSamples& samples) {
  const std::vector<json> ranks = ranks_that_are_up(status);
  const double runs =
      total_of(ranks, "values_folded") / double(layout.run_values({0, layout.shards()}));
  if (runs < 1) return;
  const study::Study study = outline_of(layout, status, samples);
  const uint32_t counted = status.at("committed");
  double left = total_of(ranks, "code_bytes") / runs, rough = 0, series = 0;
  for (const study::FieldSpec& field : study.fields) {
    const auto costs = study::costs_of(layout, field, &study);
    if (is_binned(field)) {
      const double copies = field.keep_values ? 2 : 1;  // in a record
      rough += copies * costs->sent();
      series += copies * double(layout.places[field.place].cells) * field.steps;
    } else {
      left -= costs->logged(counted) / counted + costs->logged_moments();
      if (field.keep_values) left -= costs->sent() * study::run_wet_share(study, layout, field);
    }
  }
  if (left <= 0) return;
  for (auto& [name, sample] : samples) {
    if (!sample.error) continue;
    // Small footprints may all have missed the sample.
    sample.code_bytes =
        left * (rough > 0 ? sample.bytes_of_run(*sample.error) / rough : 1 / series);
  }
}

// A disk's part of the study will be what it is now, which allows for wet and dry ranks.
json disks_of(const study::Study& study, const study::Layout& layout, const json& status) {
  const std::vector<json> ranks = ranks_that_are_up(status);
  const study::Needs needs = study::without_overflow(study::needs_of(study, layout));
  const auto in_all = [&](double log_ratio) {
    return study.server.ranks *
           study::shard_files_of_rank(study, needs, study.server.ranks, log_ratio);
  };
  std::map<std::string, std::vector<json>> by_disk;
  for (const json& rank : ranks) {
    if (rank.value("free_bytes", json()).is_number()) by_disk[rank.at("disk")].push_back(rank);
  }
  json disks = json::array();
  for (const auto& [name, on_it] : by_disk) {
    const double stored = total_of(on_it, "stored_bytes");
    const double share = stored / std::max(total_of(ranks, "stored_bytes"), 1.0);
    json names = json::array();
    for (const json& rank : on_it) names.push_back(rank["name"]);
    disks.push_back({{"ranks", names},
                     {"stored_bytes", stored},
                     {"room_bytes", stored + on_it.front()["free_bytes"].get<double>()},
                     {"projected_bytes", std::ceil(share * in_all(study::kUsualLogRatio))},
                     {"least_bytes", std::ceil(share * in_all(study::kLeastLogRatio))}});
  }
  return disks;
}

const json& fullest_of(const json& disks) {
  const auto fullness = [](const json& disk) {
    return disk["least_bytes"].get<double>() / std::max(disk["room_bytes"].get<double>(), 1.0);
  };
  return *std::max_element(disks.begin(), disks.end(), [&](const json& one, const json& other) {
    return fullness(one) < fullness(other);
  });
}

std::string name_of_disk(const json& disk) {
  const json& ranks = disk["ranks"];
  return fmt::format("the disk of {}{}", shown(ranks.front()),
                     ranks.size() > 1 ? fmt::format(" and {} more", ranks.size() - 1) : "");
}

json look_at(const study::StudyDirectory& directory, const json& status,
             const std::function<bool()>& hurry) try {
  const study::Layout& layout = directory.layout();
  if (status.at("serving") != true || status.at("committed") == 0 ||
      std::ranges::none_of(layout.fields, is_binned))
    return nullptr;
  api::ApiClient api(api::api_access(directory), {}, hurry);
  return outlook_of(api, layout, status, sample_fields(directory, status, true, hurry));
} catch (const std::exception&) {
  return nullptr;  // advice must not stop a study, or hide its status
}

}  // namespace

FieldSamples sample_fields(const study::StudyDirectory& directory, const json& status,
                           bool only_binned, const std::function<bool()>& hurry) {
  const study::Layout& layout = directory.layout();
  const auto read_part = [&, access = api::api_access(directory)](size_t part) {
    api::ApiClient api(access, {}, hurry);
    FieldSamples samples;
    for (const study::Field& field : layout.fields) {
      if (!only_binned || is_binned(field) || field.keep_values)
        samples[field.name] = part_of_sample(api, layout, field, part);
    }
    return samples;
  };
  std::vector<std::future<FieldSamples>> others;
  while (others.size() + 1 < kSamplers)
    others.push_back(std::async(std::launch::async, read_part, others.size() + 1));
  FieldSamples samples = read_part(0);
  for (std::future<FieldSamples>& other : others) {
    for (const auto& [name, part] : other.get()) {
      samples[name].series += part.series;
      std::ranges::copy(part.wet, std::back_inserter(samples[name].wet));
    }
  }
  add_code_bytes(layout, status, samples);
  return samples;
}

json outlook_of(const study::StudyDirectory& directory, const json& status) {
  return look_at(directory, status, nullptr);
}

json outlook_of(api::ApiClient& api, const study::Layout& layout, const json& status,
                const FieldSamples& samples) {
  if (std::ranges::none_of(layout.fields, is_binned)) return nullptr;
  const study::Study study = outline_of(layout, status, samples);
  json warnings = json::array();
  for (const json described = api.get("/v1/study"); const json& field : described.at("fields")) {
    const auto found = samples.find(field.at("name"));
    if (found == samples.end()) continue;
    const auto& [name, sample] = *found;
    if (sample.error) warnings.push_back(sample.advice(*sample.error, name, field.at("units")));
  }
  std::erase(warnings.get_ref<json::array_t&>(), "");
  const json disks = disks_of(study, layout, status);
  if (!disks.empty() && status["committed"] < study.runs.count) {
    if (const json& disk = fullest_of(disks); disk["least_bytes"] > disk["room_bytes"]) {
      warnings.push_back(fmt::format(
          "To judge by the first {} runs, {} will fill: all {} runs need at least {} there, and it "
          "has room for {}. The study then waits, and loses nothing. Free some room, add a host "
          "with `quorra server`, or begin a new study with a larger absolute_error.",
          shown(status["committed"]), name_of_disk(disk), study.runs.count,
          readable_bytes(disk["least_bytes"]), readable_bytes(disk["room_bytes"])));
    }
  }
  return {{"from_runs", status["committed"]},
          {"run_count", study.runs.count},
          {"disks", disks},
          {"warnings", warnings}};
}

std::string readable_disks(const json& outlook) {
  if (outlook.is_null() || outlook["disks"].empty() || outlook["from_runs"] >= outlook["run_count"])
    return "";
  const json& disk = fullest_of(outlook["disks"]);
  return fmt::format("  disk    {} now, and about {} by run {}, of {} on {}\n",
                     readable_bytes(disk["stored_bytes"]), readable_bytes(disk["projected_bytes"]),
                     shown(outlook["run_count"]), readable_bytes(disk["room_bytes"]),
                     name_of_disk(disk));
}

std::string readable_warnings(const json& outlook) {
  if (outlook.is_null()) return "";
  std::string text;
  for (const json& warning : outlook["warnings"]) text += paragraph("warning: " + shown(warning));
  return text;
}

std::string OutlookWatcher::news(const json& status) {
  using namespace std::chrono_literals;
  if (look_.valid()) {
    if (look_.wait_for(0s) != std::future_status::ready) return "";
    const json outlook = look_.get();
    if (outlook.is_null() || outlook["warnings"].size() <= warnings_) return "";
    warnings_ = outlook["warnings"].size();
    return readable_warnings(outlook);
  }
  if (status["serving"] != true || status["committed"] < next_at_runs_ ||
      status["committed"] == status["runs"]["total"])
    return "";
  next_at_runs_ = kGrowthBetweenLooks * status["committed"].get<uint64_t>();
  look_ = std::async(std::launch::async, look_at, std::cref(directory_), status,
                     [this] { return ending_.load(); });
  return "";
}

}  // namespace quorra::cli
