// Whoever can change a study's directory can run commands as the user who opens it.
// docs/operating/security.md has the rules. Everything here throws UserError.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "platform/os/held_folder.h"

namespace quorra::study {

// Names a group whose members the user trusts.
// It lets the user work with that group's files and studies, and has no gain to measure. Unset by
// default, because whoever can write those can run commands as the user. Set it only for a group
// that you trust that far. See journal/directories.md.
constexpr char kGroupVariable[] = "QUORRA_GROUP";

// Who may change one study's files: this user, root, the group that kGroupVariable names, and the
// group to which this user has opened the study.
class Trust {
 public:
  // The study need not exist yet.
  explicit Trust(const std::filesystem::path& study_path);

  // Refuses if anyone else can change `path`. False if it is not there, in which case it must not
  // be used: someone else may create it at any moment.
  bool check(const std::filesystem::path& path) const;
  // The same for a file that holds the study's secret, which nobody else may read either.
  bool check_secret(const std::filesystem::path& file) const;
  // The contents of such a file, from the very file that was checked. Nothing if it is not there.
  std::optional<std::string> read_secret(const std::filesystem::path& file) const;
  // Opens a folder, checks it and holds it. Nothing if it is not there.
  HeldFolder hold(const std::filesystem::path& folder) const;
  // Refuses if `folder`, which was opened as `name`, or the link that led to it, is not safe.
  void check(const std::filesystem::path& name, const FolderOnTrial& folder) const;
  // Refuses to have `folder` made at the end of a link that such a check would refuse.
  void check_way_to_make(const std::filesystem::path& folder) const;
  // Whether it would pass, and so can be read without harm.
  bool accepts(const FolderOnTrial& folder) const;
  bool trusts_owner_of(const FolderOnTrial& folder) const;
  // Like check(), for an entry of a folder that has been checked, and for `levels` of entries
  // within it. What others cannot reach, because the folder is closed to them, may have any mode.
  void check_entry(const std::filesystem::path& entry, int levels) const;
  // Creates, checks and holds a study's folder in a --data-dir. That is checked too, but may be
  // like /tmp. Nothing if it cannot be created, in which case it must not be used; errno says why.
  HeldFolder make_data_folder(const std::filesystem::path& folder) const;
  // The same, for a command that only reads. Nothing if the folder is not there.
  HeldFolder hold_data_folder(const std::filesystem::path& folder) const;
  // Only that of the --data-dir.
  void check_data_dir(const std::filesystem::path& path) const;
  // Whoever can open a file or a folder can lock it, and so keep a node from starting. This takes
  // that right from all who are not trusted, if `folder` is this user's.
  void close_to_strangers(const std::filesystem::path& folder) const;
  // Keeps the folders that the study's entries are links to, which must be held, from passing on
  // rights that they have inherited: a default access list, or in an opened study another group.
  // Unless they are private, they pass on the rights of that study's group.
  void take_linked_folders() const;
  // Whether this is a stranger's entry in a folder like /tmp, where anyone may take a free name.
  // One that is not there may be about to come back. The second is for one that has been examined.
  bool may_be_planted(const std::filesystem::path& entry) const;
  bool may_be_planted(const std::filesystem::path& entry, uid_t owner) const;
  bool trusts_user(uid_t user) const;

  // A warning, if anyone else could put another folder in the place of `path`; or else empty.
  std::string warning_about_folders_above(const std::filesystem::path& path) const;

 private:
  // As in "can be written by all users". Empty if nobody can. A `common` folder may be open to all
  // if it is sticky, since nobody can then replace another's entry.
  std::string who_else_can_change(const std::filesystem::path& path, bool common) const;
  std::string who_else_can_change(const std::filesystem::path& path, const struct stat& status,
                                  bool common) const;
  void check_way(const std::filesystem::path& name, const FolderOnTrial& folder) const;
  bool trusts_group(gid_t group) const;
  // Whether the group of a file that has no access list may read it.
  bool shares_with(gid_t group) const;

  std::filesystem::path study_path_;
  std::vector<gid_t> groups_;
  std::optional<gid_t> opened_;
};

// Checks a study's directory, which was opened as `name`, and its entries, before anything in it is
// read.
void check_study_directory(const std::filesystem::path& name, const FolderOnTrial& folder);

// A study's directory that has been checked, and the folders that its entries are links to.
struct HeldStudy {
  std::filesystem::path real_path;
  std::vector<HeldFolder> folders;
};

// Nothing if there is no such directory.
std::optional<HeldStudy> hold_study_directory(const std::filesystem::path& path);

// For a command that will start servers: creates the directory if need be, makes it private if it
// is new or empty, and checks that it is this user's, down to the entries of its folders.
HeldStudy take_directory(const std::filesystem::path& path);

// By name or by number.
gid_t group_called(const std::string& name);

// The same, but refuses a group to which this user could not open that directory.
gid_t group_to_open_to(const std::filesystem::path& study_path, const std::string& name);

// Lets the group's members read a directory that has been checked, and all that will be put in it.
void open_to_group(const std::filesystem::path& study_path, gid_t group);

// By this user.
bool is_open_to_a_group(const std::filesystem::path& study_path);

// Only its owner starts and stops a study's servers.
bool is_owner(const std::filesystem::path& study_path);
// Refuses if this user is not.
void check_owner(const std::filesystem::path& study_path);

// Sets the process's umask, so that nobody else can change what it and its children create, and so
// that the group, if the study has been opened to one, can read it. Not for the solver's library.
void set_umask_for(const std::filesystem::path& study_path);

}  // namespace quorra::study
