#include "cli/report/status.h"

#include <fmt/format.h>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/original.h"
#include "cli/report/outlook.h"
#include "cli/report/summary.h"
#include "study/directory/origin.h"

namespace quorra::cli {
namespace {

// The bounds of this many series take the ranks a fraction of a second to examine.
constexpr uint64_t kSeriesExamined = 500'000;

bool can_be_read(const nlohmann::json& status) {
  const bool copies_made = status["fully_replicated"] == true || status["weakness"] != "" ||
                           status.value("checking", false);
  return copies_made && status["committed"] != 0;
}

// Null if it cannot be had now, which the rest of the status explains.
nlohmann::json accuracy_of(const study::StudyDirectory& directory,
                           const nlohmann::json& status) try {
  if (!can_be_read(status)) return nullptr;
  const uint64_t stride =
      1 + directory.layout().run_values({0, directory.layout().shards()}) / kSeriesExamined;
  return api::ApiClient(api::api_access(directory), {})
      .get(fmt::format("/v1/accuracy?stride={}", stride));
} catch (const api::ApiError&) {
  return nullptr;
}

int show_status(const std::string& path, bool as_json, bool with_accuracy) {
  if (as_json && study::examine_origin(path) == study::Origin::kMaybeCopy) {
    const nlohmann::json unknown = {{"serving", false},
                                    {"stopped", false},
                                    {"nodes", nlohmann::json::array()},
                                    {"waiting_for", copy_refusal(path, study::Origin::kMaybeCopy)}};
    fmt::print("{}\n", unknown.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  }
  const study::StudyDirectory directory = open_original(path);
  StatusReader reader(directory);
  reader.call_other_hosts();
  nlohmann::json status = reader.read();
  if (with_accuracy || !as_json) {
    auto outlook = std::async(std::launch::async, [&directory, status] {
      return can_be_read(status) ? outlook_of(directory, status) : nullptr;
    });
    status["accuracy"] = accuracy_of(directory, status);
    status["outlook"] = outlook.get();
  }
  if (as_json) {
    fmt::print("{}\n", status.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", readable_status(status, reader.page()));
    if (!status["accuracy"].is_null()) fmt::print("\n{}", readable_accuracy(status["accuracy"]));
    if (const std::string warnings = readable_warnings(status["outlook"]); !warnings.empty())
      fmt::print("\n{}", warnings);
  }
  return 0;
}

Command::Action define_status(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto as_json = std::make_shared<bool>();
  app.add_flag("--json", *as_json, "Print one JSON object");
  const auto with_accuracy = std::make_shared<bool>();
  app.add_flag("--accuracy", *with_accuracy,
               "Include the errors and the projected disk in the JSON too");
  return [=] { return show_status(*path, *as_json, *with_accuracy); };
}

const Command kStatus("status", "Show the study's progress and the health of its servers",
                      define_status);

}  // namespace
}  // namespace quorra::cli
