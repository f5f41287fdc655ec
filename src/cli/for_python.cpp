// Hidden commands for `quorra import` and `quorra.Study`, which are written in Python.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/operate/definition.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/files.h"
#include "study/config/merge.h"
#include "study/directory/directory.h"
#include "study/directory/trust.h"
#include "study/sampling/saved_table.h"
#include "study/sampling/table.h"

namespace quorra::cli {
namespace {

// Those folders are not in study::kEntries, since any other study may have the user's own.
int take_folder(const std::filesystem::path& path, const std::string& name) {
  const study::HeldStudy held = study::take_directory(path);
  if (!study::StudyDirectory::holds_study(path)) study::StudyDirectory::check_vacant(path);
  const std::filesystem::path folder = path / name;
  const study::Trust trust(path);
  if (!make_folder(folder))
    throw UserError(fmt::format("cannot create {}: {}.", folder.string(), error_text()));
  trust.check_entry(folder, 1);
  trust.close_to_strangers(folder);
  return 0;
}

nlohmann::json rows_of(std::string_view csv, const std::string& name) {
  auto rows = nlohmann::json::array();
  for (const study::CsvRow& row : study::split_rows(csv, ',', name)) rows.push_back(row.fields);
  return rows;
}

// Prints the published study, with whatever has changed between the two texts that `file` has as
// JSON. See bindings/python/quorra/_definition.py.
int merge_edit(const std::filesystem::path& path, const std::filesystem::path& file) {
  const auto edit = nlohmann::json::parse(read_file(file).value_or(""));
  std::string text = edit.at("now");
  nlohmann::json answer = {{"table", nullptr}, {"weights_table", nullptr}};
  if (study::StudyDirectory::holds_study(path)) {
    const study::Study present = study_to_launch(study::StudyDirectory(path));
    const study::Merged merged = study::merge(study::key_digests({edit.at("before")}), {text},
                                              {present.text, present.table_text});
    for (const std::string& conflict : merged.conflicts) {
      if (!conflict.starts_with("weights.")) continue;
      throw UserError(fmt::format(
          "{}\n  Yours would undo another edit, so nothing was changed. Give the study's value "
          "once, and then change it.",
          conflict));
    }
    text = merged.study;
    answer["table"] = rows_of(present.table_text.of_design(), "design.table");
  }
  const toml::table keys = toml::parse(text);
  answer["weights"] = nlohmann::json::array();
  if (const toml::array* columns = keys["weights"]["columns"].as_array()) {
    for (const toml::node& name : *columns) answer["weights"].push_back(name.value_or(""));
  }
  const std::string weights = keys["weights"]["table"].value_or("");
  if (const auto saved = weights.empty() || weights == "samples.csv"
                             ? std::nullopt
                             : try_read_file(file.parent_path() / weights))
    answer["weights_table"] = rows_of(study::plain_csv_of_numbers(*saved, weights), weights)[0];
  answer["text"] = text;
  fmt::print("{}\n", answer.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
  return 0;
}

const Command kMergeEdit("merge-edit", "", [](CLI::App& app) -> Command::Action {
  const auto file = std::make_shared<std::string>();
  app.add_option("file", *file)->required();
  return [file, path = add_directory_option(app)] { return merge_edit(*path, *file); };
});

const Command kTakeFolder("take-folder", "", [](CLI::App& app) -> Command::Action {
  const auto name = std::make_shared<std::string>();
  app.add_option("name", *name)->required();
  return [name, path = add_directory_option(app)] { return take_folder(*path, *name); };
});

}  // namespace
}  // namespace quorra::cli
