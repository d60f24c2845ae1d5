import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

/// Gives the Java 5 classes of one jar the stack maps and version of Java 6. The JVM leaves older ones out of its AOT
/// cache, and with them every class of ours that implements their interfaces (journal/measurements/short-commands.md).
void main(String[] arguments) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]));
            Stream<Path> files = Files.walk(jar.getPath("/"))) {
        ClassHierarchyResolver hierarchy = ClassHierarchyResolver.defaultResolver()
                .orElse(ClassHierarchyResolver.ofResourceParsing(
                        type -> open(jar.getPath(type.descriptorString().replaceAll("^L|;$", "") + ".class"))))
                .cached();
        ClassFile classes = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy), ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
        for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
            ClassModel model = classes.parse(file);
            if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
                Files.write(file, classes.transformClass(model, toJava6()));
            }
        }
    }
}

/// Stack maps are computed for every method body that is written anew.
ClassTransform toJava6() {
    ClassTransform version = (builder, element) ->
            builder.with(element instanceof ClassFileVersion ? ClassFileVersion.of(ClassFile.JAVA_6_VERSION, 0) : element);
    return version.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
}

InputStream open(Path file) {
    try {
        return Files.newInputStream(file);
    } catch (IOException e) {
        throw new UncheckedIOException(e);
    }
}
