// All that is guessed from the text of a command, a script or an input. A hint may add a copy, add
// to the model, spare a file or keep an attempt from counting. It leaves out only an old log.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace quorra::launcher {

// The variables in which batch systems name the folder that a job was submitted from.
constexpr const char* kSubmitFolders[] = {"SLURM_SUBMIT_DIR", "PBS_O_WORKDIR", "SGE_O_WORKDIR",
                                          "LS_SUBCWD", "OAR_WORKDIR"};

struct Hints {
  std::set<std::string> words;        // that may be files' names
  std::set<std::string> modules;      // that it may import
  std::set<std::string> quoted;       // the names that its strings begin with
  std::set<std::string> places;       // worth a copy before any run has tried them
  std::set<std::string> only_above;   // the words that it has only in paths which begin with ../
  std::set<std::string> overwritten;  // by a shell
  size_t levels = 0;                  // the most that any of their paths goes up
  bool finds_itself = false;          // so it may use its own folder
  bool goes_up = false;               // and the one above
  bool searches = false;              // with a program that passes over links
  bool looks_unseen = false;          // even over one that it starts at
  bool is_obscure = false;            // so it may find itself in a way that is not known here

  static Hints of(std::string_view text, bool is_code);
  void add(const Hints& other);
  bool use_a_container() const;
  bool make_an_archive() const;  // which takes a link for a link
  // Then nothing of Quorra's runs where the solver does.
  bool feed_from_a_container() const;
  // From the batch system, or from git.
  bool ask_for_the_project() const;
  bool mention(const std::filesystem::path& file) const;
};

// Whether this code is anything but a compiled program, or shell or Python that was read whole.
bool is_obscure(const std::filesystem::path& file, std::string_view start, uint64_t size);

}  // namespace quorra::launcher
