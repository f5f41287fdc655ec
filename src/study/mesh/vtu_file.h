#pragma once

#include <pugixml.hpp>
#include <string>
#include <vector>

namespace quorra::study {

// A VTK XML file, whose arrays may be text, base64 or appended, and compressed with zlib or not.
// Everything throws CorruptData.
class VtuFile {
 public:
  explicit VtuFile(std::string contents);

  // The file's only piece.
  pugi::xml_node piece() const;
  // The values of a DataArray element. Doubles hold any index that a mesh can have.
  std::vector<double> numbers(pugi::xml_node array) const;

 private:
  std::string payload(std::string_view source, bool base64) const;

  std::string contents_;
  std::string_view appended_;
  pugi::xml_document document_;
  pugi::xml_node root_;
};

}  // namespace quorra::study
