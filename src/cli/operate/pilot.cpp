#include "cli/operate/pilot.h"

#include <fmt/format.h>

#include "cli/report/status.h"
#include "platform/os/files.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

std::filesystem::path samples_file(const study::StudyDirectory& directory) {
  return directory.path() / study::Entry::kLauncher / "samples.json";
}

json json_of(const study::FieldSample& sample) {
  json entry = {{"runs", sample.runs}, {"series", sample.series}, {"wet", sample.wet}};
  if (sample.error) entry["error"] = {sample.error->absolute, sample.error->relative};
  if (sample.code_bytes) entry["code_bytes"] = *sample.code_bytes;
  return entry;
}

study::FieldSample sample_in(const json& entry) {
  study::FieldSample sample{entry.at("runs"), entry.at("series")};
  for (const json& profile : entry.at("wet")) {
    for (size_t i = 0; double& value : sample.wet.emplace_back()) {
      const json& given = profile.at(i++);
      value = given.is_null() ? NAN : given.get<double>();
    }
  }
  if (entry.contains("error") && entry["error"].at(0) > 0)
    sample.error = {entry["error"].at(0), entry["error"].at(1)};
  if (entry.contains("code_bytes")) sample.code_bytes = entry["code_bytes"];
  return sample;
}

// Empty if there are none, or if they are damaged.
FieldSamples kept_samples(const study::StudyDirectory& directory) try {
  FieldSamples samples;
  const json kept = json::parse(try_read_file(samples_file(directory)).value_or("{}"));
  for (const auto& [name, entry] : kept.items()) samples[name] = sample_in(entry);
  return samples;
} catch (const json::exception&) {
  return {};
}

// Servers that have counted no run since they started do not know the size of its codes.
FieldSamples with_kept_code_bytes(FieldSamples samples, const study::StudyDirectory& directory) {
  for (const auto& [name, kept] : kept_samples(directory)) {
    const auto fresh = samples.find(name);
    if (fresh != samples.end() && !fresh->second.code_bytes)
      fresh->second.code_bytes = kept.code_bytes;
  }
  return samples;
}

FieldSamples samples_of_pilot(const study::StudyDirectory& directory) try {
  const json status = StatusReader(directory).ask_coordinators();
  if (status["serving"] != true || status["committed"] == 0) return kept_samples(directory);
  return with_kept_code_bytes(sample_fields(directory, status, false), directory);
} catch (const api::ApiError&) {
  return kept_samples(directory);
}

}  // namespace

void keep_samples(const study::StudyDirectory& directory, FieldSamples samples) try {
  json all = json::object();
  for (const auto& [name, sample] : with_kept_code_bytes(std::move(samples), directory))
    all[name] = json_of(sample);
  replace_file(samples_file(directory), all.dump());
} catch (const UserError&) {
  // A plan then asks for the servers.
}

std::string size_by_pilot(study::Study& study, const std::filesystem::path& pilot) {
  const FieldSamples samples = samples_of_pilot(study::StudyDirectory(pilot));
  if (samples.empty()) {
    throw UserError(
        fmt::format("the pilot in {} has no runs to show now, so nothing was planned.\n  Finish it "
                    "with `quorra "
                    "run`, or start its servers with `quorra up` and let some runs count.",
                    pilot.string()));
  }
  std::vector<std::string> sized;
  std::string doubts;
  for (study::FieldSpec& field : study.fields) {
    const auto found = samples.find(field.name);
    if (found == samples.end() || !(field.error || field.keep_values)) continue;
    const study::FieldSample& sample = found->second;
    field.sample = std::make_shared<study::FieldSample>(sample);
    sized.push_back(fmt::format("{} ({} runs, ever wet in {:.3g}% of {} sampled series)",
                                field.name, sample.runs, 100 * sample.ever_wet_share(),
                                sample.series));
    if (field.error && sample.is_seldom_wet()) {
      doubts += fmt::format(
          " Its runs seldom wet the same cells of {}, so more runs will reach others, and may take "
          "several times the disk.",
          field.name);
    }
    if (field.error && !sample.code_bytes) {
      doubts += fmt::format(
          " The pilot did not measure the codes of {}, so its traffic and logs are upper "
          "estimates.",
          field.name);
    }
  }
  if (sized.empty()) {
    throw UserError(fmt::format(
        "the pilot in {} has none of this study's fields with absolute_error or keep_values, so "
        "nothing was planned.\n  Only such fields' sizes depend on the data. Give them the same "
        "names in both studies, or leave out --pilot.",
        pilot.string()));
  }
  return fmt::format(
      "These fields are sized from the pilot: {}. That assumes that its runs are a fair sample, "
      "and "
      "that its cells and steps are as far apart as this study's. Closer ones take less.{}",
      fmt::join(sized, ", "), doubts);
}

}  // namespace quorra::cli
