package org.trixel.architecture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * One module, as its {@code pom.xml} declares it.
 *
 * @param path from the project's root, as in {@code core/mesh}
 * @param uses the project's own artifacts that its main code depends on
 * @param usesInTests those that only its tests depend on
 * @param mainSources its hand-written Java files, other than tests
 */
record MavenModule(String path, String artifact, List<String> uses, List<String> usesInTests, List<Path> mainSources) {
    private static final String OWN_DEPENDENCIES = "//dependencies/dependency[groupId='org.trixel']";

    static List<MavenModule> allBelow(Path root) {
        return select(root.resolve("pom.xml"), "/project/modules/module").stream()
                .map(path -> read(root, path))
                .toList();
    }

    /** One of the five folders at the root. */
    String folder() {
        return path.substring(0, path.indexOf('/'));
    }

    @Override
    public String toString() {
        return path;
    }

    private static MavenModule read(Path root, String path) {
        Path pom = root.resolve(path, "pom.xml");
        return new MavenModule(
                path,
                select(pom, "/project/artifactId").getFirst(),
                select(pom, OWN_DEPENDENCIES + "[not(scope='test')]/artifactId"),
                select(pom, OWN_DEPENDENCIES + "[scope='test']/artifactId"),
                javaFilesIn(root.resolve(path, "src/main/java")));
    }

    static List<Path> javaFilesIn(Path folder) {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(".java"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> select(Path pom, String xpath) {
        try {
            var document = DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(pom.toFile());
            var nodes = (NodeList)
                    XPathFactory.newDefaultInstance().newXPath().evaluate(xpath, document, XPathConstants.NODESET);
            return IntStream.range(0, nodes.getLength())
                    .mapToObj(index -> nodes.item(index).getTextContent())
                    .toList();
        } catch (IOException | ParserConfigurationException | SAXException | XPathExpressionException e) {
            throw new AssertionError("Cannot read " + pom, e);
        }
    }
}
