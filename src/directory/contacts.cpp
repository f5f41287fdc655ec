#include "directory/contacts.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <sstream>

#include "directory/files.h"

namespace quorra {

FileContacts::FileContacts(const std::filesystem::path& study_path)
    : folder_(study_path / "coordinators") {}

std::vector<Address> FileContacts::coordinators() { return column(0); }

std::vector<std::string> FileContacts::urls() const { return column(1); }

void FileContacts::learn(const std::vector<Address>& coordinators) {
  const std::vector<Address> known = column(0);
  const auto is_known = [&](const Address& a) { return std::ranges::binary_search(known, a); };
  if (std::ranges::all_of(coordinators, is_known)) return;
  try {
    replace_file(folder_ / "learnt", fmt::format("{}\n", fmt::join(coordinators, "\n")));
  } catch (const UserError&) {
    // A solver may be unable to write here. Redirects still lead it to the leader.
  }
}

void FileContacts::announce(const std::string& name, const Address& address,
                            const std::string& url) {
  const std::string line = fmt::format("{} {}\n", address, url);
  if (read_file(folder_ / name) != line) replace_file(folder_ / name, line);
}

void FileContacts::withdraw(const std::string& name) {
  std::error_code ignored;
  std::filesystem::remove(folder_ / name, ignored);
}

std::vector<std::string> FileContacts::column(size_t index) const {
  std::set<std::string> found;
  for (const auto& [name, contents] : read_folder(folder_)) {
    std::istringstream lines(contents);
    for (std::string line; std::getline(lines, line);) {
      std::istringstream stream(line);
      const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
      if (index < words.size()) found.insert(words[index]);
    }
  }
  return {found.begin(), found.end()};
}

}  // namespace quorra
