// What a study's directory cannot say of itself, once it has been rolled back or lost, is noted
// outside it: in the user's home or, where that cannot be written, beside the study's file or,
// failing that, its directory.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace quorra::study {

// Absolute, and with no link in it, whether or not it leads anywhere.
std::filesystem::path real_path(const std::filesystem::path& path);
bool lies_in(const std::filesystem::path& file, const std::filesystem::path& folder);

// Where a note about `subject` is kept in the home. Empty if the user has none.
std::filesystem::path note_at_home(std::string_view name, std::string_view subject);

class Notes {
 public:
  // Those of a study that is started from that file.
  Notes(const std::filesystem::path& study_path, const std::filesystem::path& study_file);
  // Those that the directory's last start recorded.
  explicit Notes(const std::filesystem::path& study_path);

  // Throws UserError if neither place can be written, for any reason but a lack of room.
  void check_can_be_kept() const;
  // Tells the study's other processes where the second place is.
  void record() const;

  // The text in each place that has one.
  std::vector<std::string> read(std::string_view name, std::string_view subject) const;
  // These two do without a place that fails, since that must not stop a study.
  void write(std::string_view name, std::string_view subject, const std::string& text) const;
  void remove(std::string_view name, std::string_view subject) const;
  // The home's first.
  std::vector<std::filesystem::path> files(std::string_view name, std::string_view subject) const;

  // How the name of the second place begins. It is no input of the runs.
  static constexpr char kFolder[] = ".quorra-notes.";
  // The file in the witness folder that record() writes.
  static constexpr char kRecord[] = "second-notes";

 private:
  std::filesystem::path study_path_;
  std::filesystem::path second_;  // empty if none has been recorded
};

}  // namespace quorra::study
