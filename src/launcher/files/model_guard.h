#pragma once

#include <atomic>
#include <nlohmann/json.hpp>

#include "launcher/files/model_files.h"
#include "study/directory/directory.h"

namespace quorra::launcher {

// From now on `files` are copied only if the ledger has their model, with the command's.
// Otherwise approve() throws UserError; or StartRefused, if the servers cannot be asked.
//
// The attempt has been claimed by then, and the ledger takes no other model unasked while one is
// open. So whatever several launchers read, and whenever, the runs that count have one model.
void hold_to_one_model(ModelFiles& files, const study::StudyDirectory& directory,
                       const std::atomic<bool>& stop);

// The directory keeps the last answer of /v1/model, so that a start can be refused before it has
// changed anything, and a replay needs no servers. It may be old, so it never allows a start.
void note_model(const std::filesystem::path& study_dir, const nlohmann::json& answer);
// Nothing if there is no sound note, or no run had counted.
std::optional<nlohmann::json> noted_model(const std::filesystem::path& study_dir);

// The user is being asked to list these in runs.links. No run that has counted used them.
void note_unnamed(const std::filesystem::path& study_dir, const std::set<std::string>& names);
// Those of the names that are unnamed `now` which were there before any run had counted.
std::set<std::string> unnamed_at_first(const std::filesystem::path& study_dir,
                                       std::set<std::string> now, bool has_counted_runs);
// Whether what was asked for is all that sets the model apart from the one with these parts.
bool only_names_what_was_asked(const std::filesystem::path& study_dir, protocol::Model model,
                               const nlohmann::json& parts);

}  // namespace quorra::launcher
