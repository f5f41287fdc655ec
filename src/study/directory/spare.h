// The small files that a study cannot do without each have a second copy in `spare/`. That one has
// a checksum, which a file for scripts to read, such as `secret`, cannot. So it is written first,
// and believed first. Everything here throws UserError.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "study/directory/entries.h"

namespace quorra::study {

// `text`, and then a line with the checksum of that and of the file's name.
std::string sealed(std::string_view name, std::string_view text);
// Nothing if it is damaged, or was sealed under another name.
std::optional<std::string> unsealed(std::string_view name, std::string_view contents);

std::filesystem::path spare_of(const std::filesystem::path& study_path, Entry entry);

// For a file in the study's directory, which may be open to all: private if the secret is.
int mode_within(const std::filesystem::path& study_path);

// False too if the file cannot be read. It takes no memory for a large one.
bool has_contents(const std::filesystem::path& file, std::string_view contents);

// Writes whichever of the two differs.
void store_with_spare(const std::filesystem::path& study_path, Entry entry, std::string_view text);

// The spare's text if that is sound, or else the entry's own. Nothing if the entry is missing then.
std::optional<std::string> read_with_spare(const std::filesystem::path& study_path, Entry entry);

// Writes the entry again if it differs from its spare, and says whether it did.
bool mend_from_spare(const std::filesystem::path& study_path, Entry entry);

// Writes the spare afresh, from whichever of the two is believed.
void renew_spare(const std::filesystem::path& study_path, Entry entry);

// What sealed() puts after the text.
std::string seal_of(std::string_view name, std::string_view text);
// The last bytes of the spare, unchecked. They are no seal if it cannot be read.
std::string seal_on_spare(const std::filesystem::path& study_path, Entry entry);

}  // namespace quorra::study
