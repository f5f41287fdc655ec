// Whoever can change a study's directory, or any folder or link on the way to it, can run commands
// as the user who opens it. docs/guide/security.md has the rules. Everything here throws UserError.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace quorra::study {

// Names a group whose members the user trusts.
constexpr char kGroupVariable[] = "QUORRA_GROUP";

// Who may change one study's files: this user, root, the group that kGroupVariable names, and the
// group to which this user has opened the study.
class Trust {
 public:
  // The study need not exist yet.
  explicit Trust(const std::filesystem::path& study_path);

  // Refuses if anyone else can change `path`, or where it leads. False if it is not there, in which
  // case it must not be used: someone else may create it at any moment.
  bool check(const std::filesystem::path& path) const;
  // The same for a file that holds the study's secret, which nobody else may read either.
  bool check_secret(const std::filesystem::path& file) const;
  // The same for the folders and links that lead to `path`, whatever may be there now.
  void check_way_to(const std::filesystem::path& path) const;
  // For an entry of a folder that has been checked. It need not exist.
  void check_entry(const std::filesystem::path& entry) const;
  // The same for all the entries of such a folder, but not for what is inside them.
  void check_entries(const std::filesystem::path& folder) const;

  // Checks the folder, having created it with make_folder() if need be. False if that failed.
  bool make_checked(const std::filesystem::path& folder) const;

 private:
  // Follows `path` as the kernel would, checking each step. Returns where it ends, if that exists.
  std::optional<std::filesystem::path> follow(const std::filesystem::path& path) const;
  void check_one(const std::filesystem::path& path, const struct stat& status,
                 bool on_the_way) const;
  bool trusts_user(uid_t user) const;
  bool trusts_group(gid_t group) const;

  std::vector<gid_t> groups_;
};

// Checks a study's directory and its entries, before anything in it is read. False if there is
// none.
bool check_study_directory(const std::filesystem::path& path);

// For a command that will start servers: creates the directory if need be, makes it private if it
// is new or empty, and checks that it is this user's, down to the entries of its folders.
void take_directory(const std::filesystem::path& path);

// Lets the group's members read a directory that has been checked, and all that will be put in it.
void open_to_group(const std::filesystem::path& study_path, const std::string& group);

// Refuses unless this user owns the directory. Only its owner starts and stops a study's servers.
void check_owner(const std::filesystem::path& study_path);

// Sets the process's umask, so that nobody else can change what it and its children create, and so
// that the group, if the study has been opened to one, can read it. Not for the solver's library.
void set_umask_for(const std::filesystem::path& study_path);

}  // namespace quorra::study
