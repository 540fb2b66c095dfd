package dev.novara.simulator;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/**
 * Loads a private copy of the product in which each {@link PlantedBug} can be enabled. One copy
 * holds all bugs, so that it is compiled to machine code only once.
 */
public final class PlantedBugLoader extends ClassLoader {
  private static volatile String enabledBugName = "";

  PlantedBugLoader() {
    super(PlantedBugLoader.class.getClassLoader());
  }

  /** The rewritten methods call this. */
  public static boolean isEnabled(String bugName) {
    return bugName.equals(enabledBugName);
  }

  static void enableBug(PlantedBug bug) {
    enabledBugName = bug.name();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.novara.") || name.equals(PlantedBugLoader.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = input.readAllBytes();
      for (PlantedBug bug : PlantedBug.values()) {
        for (PlantedBug.Edit edit : bug.edits) {
          bytes =
              name.equals("dev.novara." + edit.className()) ? plantBug(bytes, bug, edit) : bytes;
        }
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  /**
   * Adds an edited copy of the instance method, which the original calls while the bug is enabled.
   */
  private static byte[] plantBug(byte[] bytes, PlantedBug bug, PlantedBug.Edit edit) {
    ClassModel original = ClassFile.of().parse(bytes);
    MethodModel target =
        original.methods().stream()
            .filter(method -> method.methodName().equalsString(edit.methodName()))
            .findAny()
            .orElseThrow(
                () -> new AssertionError(edit.className() + " has no method " + edit.methodName()));
    MethodTypeDesc type = target.methodTypeSymbol();
    CodeTransform addDispatch =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            code.loadConstant(bug.name())
                .invokestatic(
                    ClassDesc.of(PlantedBugLoader.class.getName()),
                    "isEnabled",
                    MethodTypeDesc.of(CD_boolean, CD_String))
                .ifThen(
                    branch -> callCopy(branch, original.thisClass().asSymbol(), bug.name(), type));
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    ClassTransform addCopy =
        ClassTransform.endHandler(
            builder ->
                builder.withMethod(
                    bug.name(),
                    type,
                    ClassFile.ACC_PRIVATE,
                    copy -> copy.transformCode(target.code().orElseThrow(), edit.transform())));
    return ClassFile.of()
        .transformClass(
            original,
            ClassTransform.transformingMethodBodies(
                    method -> method.methodName().equalsString(edit.methodName()), addDispatch)
                .andThen(addCopy));
  }

  private static void callCopy(
      CodeBuilder code, ClassDesc owner, String name, MethodTypeDesc type) {
    code.aload(0);
    for (int index = 0; index < type.parameterCount(); index++) {
      code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
    }
    code.invokevirtual(owner, name, type).return_(TypeKind.from(type.returnType()));
  }
}
