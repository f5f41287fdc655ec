#include "study/directory/contacts.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::study {
namespace {

constexpr char kLearnt[] = "learnt";
constexpr char kRelays[] = "relays";

}  // namespace

FileContacts::FileContacts(const std::filesystem::path& study_path)
    : folder_(study_path / Entry::kCoordinators) {}

std::vector<Address> FileContacts::coordinators() {
  std::vector<Address> addresses;
  for (const Contact& contact : read()) addresses.push_back(contact.address);
  return addresses;
}

std::vector<std::string> FileContacts::urls() const {
  std::vector<std::string> urls;
  for (const Contact& contact : read()) {
    if (!contact.url.empty()) urls.push_back(contact.url);
  }
  return urls;
}

void FileContacts::learn(const std::vector<Address>& coordinators) {
  const std::string lines = fmt::format("{}\n", fmt::join(coordinators, "\n"));
  try {
    if (try_read_file(folder_ / kLearnt) == lines) return;
    // A directory that has been moved or deleted is not made again.
    if (std::error_code error; std::filesystem::exists(folder_.parent_path(), error))
      replace_hint(folder_ / kLearnt, lines);
  } catch (const UserError&) {
    // A solver may be unable to write here. Redirects still lead it to the leader.
  }
}

void FileContacts::announce(const std::string& name, const Address& address,
                            const std::string& url) {
  write(name, fmt::format("{} {}\n", address, url));
}

void FileContacts::write(const std::string& name, const std::string& lines) {
  try {
    if (try_read_file(folder_ / name) != lines) replace_file(folder_ / name, lines);
  } catch (const FileError& error) {
    if (!lacks_room(error.code()) || !overwrite_file(folder_ / name, lines)) throw;
  }
}

std::vector<Address> FileContacts::relays() const {
  std::istringstream lines(try_read_file(folder_ / kRelays).value_or(""));
  return {std::istream_iterator<Address>(lines), {}};
}

void FileContacts::announce_relays(const std::vector<Address>& relays) {
  relays.empty() ? withdraw(kRelays) : write(kRelays, fmt::format("{}\n", fmt::join(relays, "\n")));
}

void FileContacts::withdraw(const std::string& name) {
  std::error_code ignored;
  std::filesystem::remove(reach(folder_ / name), ignored);
}

std::vector<FileContacts::Contact> FileContacts::read() const {
  std::vector<Contact> contacts;
  const auto add = [&](const std::string& contents) {
    std::istringstream lines(contents);
    for (std::string line; std::getline(lines, line);) {
      Contact contact;
      std::istringstream(line) >> contact.address >> contact.url;
      if (contact.address.empty()) continue;
      const auto known = std::ranges::find(contacts, contact.address, &Contact::address);
      if (known == contacts.end()) {
        contacts.push_back(contact);
      } else if (!contact.url.empty()) {
        known->url = contact.url;
      }
    }
  };
  std::map<std::string, std::string> files = try_read_folder(folder_);
  files.erase(kRelays);
  add(files[kLearnt]);
  for (const auto& [name, contents] : files) add(contents);
  return contacts;
}

}  // namespace quorra::study
